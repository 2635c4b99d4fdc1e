package io.gridfold.tile.read;

import io.gridfold.env.DamagedFileException;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileMessage.Share;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A share of a read, and the version that answers it. Any thread may read the version. */
public record Pinned(
    Share share,
    TileVersion version,
    AtomicLong queryNanos,
    Consumer<DamagedFileException> onDamage) {}
