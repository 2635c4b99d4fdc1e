package io.gridfold.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the client's token may do.
 *
 * @param rights some of {@code read}, {@code write}, {@code export} and {@code admin}
 * @param datasets null for all
 * @param area west, south, east and north, as {@link Query#box} takes them; null for everywhere
 * @param rate requests a second on each node; null for any number
 */
public record TokenInfo(
    @Nullable String name,
    List<String> rights,
    @Nullable List<String> datasets,
    @Nullable List<Double> area,
    @Nullable Integer rate) {}
