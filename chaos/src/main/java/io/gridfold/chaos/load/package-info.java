/** The clients. They record what they send and get, and judge nothing but a reply's form. */
@NullMarked
package io.gridfold.chaos.load;

import org.jspecify.annotations.NullMarked;
