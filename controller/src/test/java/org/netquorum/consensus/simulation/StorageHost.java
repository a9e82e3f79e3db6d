package org.netquorum.consensus.simulation;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.netquorum.model.EventQueue;
import org.netquorum.runtime.Scheduler;

/**
 * What the simulated files of one boot need from their host.
 *
 * @param thread the thread that receives the callbacks
 * @param directExecutor runs a task on that thread without delay, unless the thread is paused
 * @param delayNanos draws the duration of one disk operation
 * @param readError draws whether one read fails
 */
public record StorageHost(
    int controllerId,
    EventQueue events,
    RandomGenerator random,
    Scheduler thread,
    Executor directExecutor,
    LongSupplier delayNanos,
    BooleanSupplier readError) {}
