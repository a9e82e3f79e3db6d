package org.netquorum.topologyfile;

/** How the switches inside each generated metro area are connected. */
public enum Shape {
  /** Edge switches with four uplinks, to the metro switches or to the aggregation of a pod. */
  CLOS,
  /** Long rings of edge switches between two metro switches, with parallel and express links. */
  RINGS,
  /** An irregular geometric mesh, with parallel links and links between metro areas. */
  MESH
}
