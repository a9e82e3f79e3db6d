/**
 * The open-loop load generator: workloads, fault schedules, measurements, and the recording of
 * histories. It reaches the cluster only through the public client and the emulators' control
 * service.
 */
@NullMarked
package org.netquorum.bench;

import org.jspecify.annotations.NullMarked;
