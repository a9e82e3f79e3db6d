/**
 * One model of an OpenFlow 1.3 switch, for the emulator and the controller's simulators: tables,
 * packet pipeline, Open vSwitch's flow cache, and cables. It reads and writes the wire format with
 * a codec of its own, does no I/O, and takes its time from a {@link
 * org.netquorum.switchmodel.SwitchHost}. Connections, roles and ports belong to that host.
 */
@NullMarked
package org.netquorum.switchmodel;

import org.jspecify.annotations.NullMarked;
