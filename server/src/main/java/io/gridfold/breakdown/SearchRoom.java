package io.gridfold.breakdown;

/** The memory for one search's tallies, in words. */
public interface SearchRoom {
  /** For a search that only its question bounds. */
  SearchRoom UNBOUNDED =
      new SearchRoom() {
        @Override
        public long assuredWords() {
          return Long.MAX_VALUE;
        }

        @Override
        public boolean growTo(long words) {
          return true;
        }
      };

  /** What it has whatever other searches take. */
  long assuredWords();

  /** False if so many can never fit. It throws, and so ends the search, if they do not just now. */
  boolean growTo(long words);
}
