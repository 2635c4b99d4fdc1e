package io.gridfold.sim.steps;

/** How a trial's nodes are spread. Each has a node to spare, so that any one can be drained. */
enum Layout {
  FOUR_MACHINES(4, 4, 1),
  /** Every node votes, and without one the ledger goes back to three. */
  FIVE_MACHINES(5, 5, 3),
  /** A node's successor has to be on its own machine, so one fault takes both. */
  SHARED_MACHINES(6, 3, 1),
  THREE_ZONES(6, 6, 3),
  SHARED_MACHINES_IN_ZONES(8, 4, 3);

  final int nodes;
  final int machines;
  private final int zones;

  Layout(int nodes, int machines, int zones) {
    this.nodes = nodes;
    this.machines = machines;
    this.zones = zones;
  }

  /** Two tasks need a node outside the ledger, which on five machines is a sixth. */
  int nodesFor(Task task) {
    return this == FIVE_MACHINES && task.isOfAnOutsider() ? nodes + 1 : nodes;
  }

  /** The zone of the machine named {@code m} and a number. */
  String zone(String machine) {
    return "z" + Integer.parseInt(machine.substring(1)) % zones;
  }

  /** A machine that the cluster does not have yet, in the same zone as the one given. */
  String machineLike(String machine) {
    return "m" + (Integer.parseInt(machine.substring(1)) + 10 * zones);
  }
}
