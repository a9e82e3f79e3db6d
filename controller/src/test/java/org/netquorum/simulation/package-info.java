/**
 * A seeded simulator of whole controllers, with their switches, clients and faults. It observes
 * only the public API and the switches; docs/testing.md says how to run it.
 *
 * <p>A new feature adds its calls to {@code ClientWorkload}, its faults to {@code FaultInjector}, a
 * checker, and a row in {@code SeededBugTest}. A scripted scenario drives a {@code
 * SimulatedDeployment} directly. Code in the assembly must not block on another thread, read a
 * system clock, or iterate in the order of identity hashes.
 */
package org.netquorum.simulation;
