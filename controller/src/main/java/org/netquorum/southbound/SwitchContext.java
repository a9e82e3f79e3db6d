package org.netquorum.southbound;

import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.netquorum.model.InstallListener;
import org.netquorum.model.Inventory;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.Scheduler;
import org.netquorum.model.SwitchObserver;

/** The collaborators that all switches share, each callable on the switch thread. */
record SwitchContext(
    Scheduler scheduler,
    Supplier<Inventory> inventory,
    IntSupplier firstMeterId,
    MeterBurst meterBurst,
    FencingReads fencingReads,
    IngressGate ingressGate,
    HopExchange hopExchange,
    InstallListener installListener,
    SwitchObserver observer,
    DuplicateDetector duplicates) {}
