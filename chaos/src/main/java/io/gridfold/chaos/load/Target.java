package io.gridfold.chaos.load;

/** A node as its clients know it. */
public record Target(String name, String url) {}
