package io.gridfold.consensus;

import io.gridfold.env.Message;

/** What members of the Raft group say to each other. */
public interface ConsensusMessage extends Message {}
