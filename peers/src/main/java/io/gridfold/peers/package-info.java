/** QuestDB behind the same generator, schedule and oracle as Gridfold, to compare the two. */
@NullMarked
package io.gridfold.peers;

import org.jspecify.annotations.NullMarked;
