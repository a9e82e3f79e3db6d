/** The properties that a simulation checks, and the histories that they share. */
package org.netquorum.simulation.checker;
