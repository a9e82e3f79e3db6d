package org.netquorum.model;

/** An abnormal condition of a switch that its owner reports, the most severe first. */
public enum SwitchCondition {
  /** More than one switch connects with this dpid. */
  DUPLICATE_DPID,
  /** Another writer has a rule in a table that netquorum owns. */
  FOREIGN_RULE,
  /** The switch refused to make its owner the master. */
  REFUSED_MASTER,
  UNANSWERED_BARRIER,
  REFUSED_RULE,
  REFUSED_METER,
  /** The switch refused a request other than a role, rule or meter change. */
  REFUSED_REQUEST,
  /** The switch lacks ports that the inventory lists. */
  MISSING_PORTS,
  /** The probes of some ports return from other ports than the inventory names. */
  MISCABLED_PORTS,
  /** More commands wait for the switch than it executes in a second. */
  COMMAND_BACKLOG,
  /** The switch refused the actions at an end of an Ethernet service. */
  REFUSED_ETHERNET
}
