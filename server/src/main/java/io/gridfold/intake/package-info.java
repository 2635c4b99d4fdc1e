/**
 * The intake buffer, which is the only write-ahead log. A gateway hands requests to a random
 * prefix, whose writer makes chunks of them, has those synced on 2 of 3 replicas and reports them
 * for a cut.
 */
package io.gridfold.intake;
