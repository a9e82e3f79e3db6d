package org.netquorum.server.api;

import com.linecorp.armeria.common.FlagsProvider;
import com.linecorp.armeria.common.util.Sampler;
import com.linecorp.armeria.common.util.TransportType;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;

/** Sizes the server library's shared pools for a process that has more important threads. */
public final class ArmeriaFlags implements FlagsProvider {
  @Override
  public int priority() {
    return 0;
  }

  @Override
  public Integer numCommonWorkers(TransportType transportType) {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
  }

  @Override
  public Integer numCommonBlockingTaskThreads() {
    return 2;
  }

  @Override
  public Sampler<Class<? extends Throwable>> verboseExceptionSampler() {
    return Sampler.never();
  }

  /** Query values are ids and tokens, never file names. */
  @Override
  public Boolean allowDoubleDotsInQueryString() {
    return true;
  }

  /** Discards the library's own meters; {@link CallTracker} records the useful ones. */
  @Override
  public MeterRegistry meterRegistry() {
    return new CompositeMeterRegistry();
  }
}
