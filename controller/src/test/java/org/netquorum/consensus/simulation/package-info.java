/**
 * Runs the production consensus classes on simulated time, network and disks. One seed determines a
 * whole run.
 */
@NullMarked
package org.netquorum.consensus.simulation;

import org.jspecify.annotations.NullMarked;
