/**
 * What every question has in common, whichever structure holds the rows. A structure offers its
 * {@code Cell}s to a {@code Walk}, and then the {@code RowChunk}s of those that stay open. The walk
 * applies the question's box, {@code RowFilter} and buckets, and hands what is left to a {@code
 * Visitor}. A structure knows no kind of question, and a visitor knows no structure.
 *
 * <p>Every short cut opts in. One that has not heard of a new {@code Condition}, column or visitor
 * is not taken, and the rows are read instead.
 */
package io.gridfold.walk;
