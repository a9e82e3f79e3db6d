/**
 * A seeded simulator of whole controllers, with their switches, clients and faults. It observes
 * only the public API and the switches; docs/simulation.md describes it.
 */
package org.netquorum.simulation;
