package org.netquorum.southbound.rules;

import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * The transit or egress rule of one hop of a path. It is flat, because it lives as long as the
 * path.
 *
 * @param outLabel 0 to pop the label
 * @param source the ingress switch of the path
 */
public record HopRule(
    int inPort,
    int label,
    int outPort,
    int outLabel,
    long createdRevision,
    int slot,
    long pathRevision,
    int hop,
    int source) {

  /** Packs the match of a hop rule into a map key. */
  static long createKey(int inPort, int label) {
    return (long) inPort << 32 | label;
  }

  static long createKey(FlowMatch match) {
    return createKey(match.inPort(), match.label());
  }

  static FlowMatch createMatch(long key) {
    return FlowMatch.ofLabel((int) (key >>> 32), (int) key);
  }

  long getKey() {
    return createKey(inPort, label);
  }

  FlowRule toFlowRule(Pipeline pipeline) {
    return pipeline.createHopRule(inPort, label, createdRevision, outLabel, outPort);
  }
}
