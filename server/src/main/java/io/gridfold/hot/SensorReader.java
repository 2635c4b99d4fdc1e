package io.gridfold.hot;

import io.gridfold.kernel.Packed;

/** Reads the codes of one file's rows, and keeps the last block and list. One thread uses it. */
final class SensorReader {
  /** Fewer places than this are looked up without unpacking their list. */
  private static final int FEW_PLACES = 8;

  private final FileSensors sensors;
  private final Space file;
  private final SensorBlock block = new SensorBlock();
  private long blockNumber = -1;
  private int[] list = {};
  private int listNumber = -1;

  SensorReader(FileSensors sensors, Space file) {
    this.sensors = sensors;
    this.file = file;
  }

  /** Gives the codes of a range of a leaf's ranks. */
  void read(int leaf, int from, int until, int[] into, int at) {
    long entry = file.getLong(Space.FILE + sensors.leavesAt() + (long) Long.BYTES * leaf);
    int firstRank = (int) entry;
    for (int rank = from, count; rank < until; rank += count) {
      int row = (rank - firstRank) % SensorBlock.ROWS;
      long number = (entry >> Integer.SIZE) + (rank - firstRank) / SensorBlock.ROWS;
      count = Math.min(until - rank, SensorBlock.ROWS - row);
      long address = FileSensors.listed(file, sensors.blocksAt(), number);
      if (number != blockNumber) {
        blockNumber = number;
        block.begin(address);
      }
      block.read(address, row + count);
      lookUp(row, count, into, at + rank - from);
    }
  }

  private void lookUp(int row, int count, int[] into, int at) {
    if (block.list != listNumber) {
      long entry =
          file.at(Space.FILE + sensors.listsAt() + 2L * Long.BYTES * block.list, 2 * Long.BYTES);
      long codes = Space.FILE + Memory.getLong(entry);
      int least = Memory.getInt(entry + Long.BYTES);
      if (count < FEW_PLACES) {
        for (int i = 0; i < count; i++) {
          into[at + i] = least + (int) file.get(codes, block.places[row + i]);
        }
        return;
      }
      int size = Memory.getInt(entry + Long.BYTES + Integer.BYTES);
      long copy = file.rows(codes, 0, size);
      list = new int[size];
      listNumber = block.list;
      for (int place = 0; place < size; place++) {
        list[place] = least + (int) Packed.get(copy, place);
      }
    }
    for (int i = 0; i < count; i++) {
      into[at + i] = list[block.places[row + i]];
    }
  }
}
