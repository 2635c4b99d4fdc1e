/** What a node offers its front ends, in stored units and free of HTTP. */
package io.gridfold.api;
