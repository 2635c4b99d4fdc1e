/**
 * One tile replica's readings, in memory and on disk: a set that grows by cuts and is read through
 * immutable versions. It knows nothing of the network.
 */
package io.gridfold.store;
