# A test waited for a copy that was not needed

**Found by** the full checks, once, on a busy machine.

**How it showed.** `HaltIT` cuts a tile's files to nothing under a running node, and waits for the tile to be copied from a peer. No copy came in two minutes. The node ran on, and its answer was right.

**Cause, inferred.** In five further runs the files were always a head and a slab's first part. The store replaces both at its next checkpoint, a second later, and the scrubber looks once a second. If the store comes first, nothing is left to repair. The failed run's folder was gone, so that is not proven.

**Fix.** The test has two cases. One cuts those first files, as before, and requires right answers and whole files afterwards. The other waits until the files last, and also requires the copy.
