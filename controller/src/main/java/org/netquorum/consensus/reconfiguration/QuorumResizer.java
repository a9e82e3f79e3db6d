package org.netquorum.consensus.reconfiguration;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.netquorum.api.Reason;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.configuration.AdminCall;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.read.LeaseGrantor;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.QuorumRecord;
import org.netquorum.consensus.wire.ResizeRequest;
import org.netquorum.model.QuorumSize;
import org.netquorum.quorum.QuorumRules;

/**
 * The leader's changes of W and R. A raise is appended at once. A lowering waits until no lease
 * relies on the old W, and always passes through the majority.
 */
public final class QuorumResizer {
  private final Replica replica;
  private final LeaseGrantor leases;
  private final OperatorWrites operatorWrites;
  private final Consumer<ConfigurationRecord.Builder> appender;
  private final Map<Integer, AdminCall> pendingCalls = new TreeMap<>();

  public QuorumResizer(
      Replica replica,
      LeaseGrantor leases,
      OperatorWrites operatorWrites,
      Consumer<ConfigurationRecord.Builder> appender) {
    this.replica = replica;
    this.leases = leases;
    this.operatorWrites = operatorWrites;
    this.appender = appender;
  }

  public boolean isLowering(int stateClass) {
    return pendingCalls.containsKey(stateClass);
  }

  public void start(AdminCall call) {
    ResizeRequest request = call.request().getResize();
    int stateClass = request.getStateClass();
    if (stateClass >= StrongClasses.COUNT) {
      storeWeakPin(call, request);
      return;
    }
    Configuration configuration = replica.configurations().getNewest();
    AdminCall pending = pendingCalls.get(stateClass);
    boolean pinned =
        configuration.stored().getQuorums(stateClass).getPinned()
            || (pending != null && pending.request().getResize().getPin());
    Optional<String> violation =
        QuorumRules.findViolation(configuration.getMemberCount(), getTargetSize(request));
    if (violation.isPresent()) {
      call.fail(Reason.INVALID_ARGUMENT, violation.get());
    } else if (pinned && !request.getPin() && !request.getUnpin()) {
      String name = StrongClasses.ALL.get(stateClass).getApiName();
      call.fail(Reason.INVALID_ARGUMENT, "class \"" + name + "\" is pinned by an operator");
    } else {
      if (pending != null) {
        pending.fail(Reason.OVERLOADED, "a newer resize superseded this one");
      }
      pendingCalls.put(stateClass, call);
      advance();
    }
  }

  /** Appends each pending change that has become safe. */
  public void advance() {
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      AdminCall call = pendingCalls.get(stateClass);
      if (call != null && !call.checkToken()) {
        pendingCalls.remove(stateClass);
      } else if (call != null && tryResize(call.request())) {
        pendingCalls.remove(stateClass);
        call.complete(replica.log().getLastIndex());
      }
    }
  }

  public void cancelAll(String message) {
    pendingCalls.values().forEach(call -> call.fail(Reason.OVERLOADED, message));
    pendingCalls.clear();
  }

  /** Any size of a weak class is safe, so it needs only to be in range. */
  private void storeWeakPin(AdminCall call, ResizeRequest request) {
    Configuration configuration = replica.configurations().getNewest();
    ConfigurationRecord.Builder next = createNextConfiguration(call.request());
    if (request.getPin()) {
      QuorumSize size = new QuorumSize(request.getWrite(), request.getRead());
      Optional<String> violation =
          QuorumRules.findWeakViolation(configuration.getMemberCount(), size);
      if (violation.isPresent()) {
        call.fail(Reason.INVALID_ARGUMENT, violation.get());
        return;
      }
      next.putWeakPins(request.getStateClass(), createRecord(request, size));
    } else {
      next.putWeakPins(request.getStateClass(), createRecord(request, new QuorumSize(0, 0)));
    }
    appender.accept(next);
    call.complete(replica.log().getLastIndex());
  }

  private boolean tryResize(AdminRequest call) {
    ResizeRequest request = call.getResize();
    Configuration configuration = replica.configurations().getNewest();
    QuorumSize target = getTargetSize(request);
    if (target.write() < configuration.getSize(request.getStateClass()).write()) {
      if (!leases.areLeasesEnded(request.getStateClass())) {
        return false;
      }
      QuorumSize majority = QuorumRules.getMajoritySize(configuration.getMemberCount());
      if (target.write() > majority.write()) {
        appendSize(call, majority);
      }
    }
    appendSize(call, target);
    return true;
  }

  private QuorumSize getTargetSize(ResizeRequest request) {
    return request.getUnpin()
        ? replica.configurations().getNewest().getSize(request.getStateClass())
        : new QuorumSize(request.getWrite(), request.getRead());
  }

  private void appendSize(AdminRequest call, QuorumSize size) {
    ResizeRequest request = call.getResize();
    appender.accept(
        createNextConfiguration(call)
            .setQuorums(request.getStateClass(), createRecord(request, size)));
  }

  private ConfigurationRecord.Builder createNextConfiguration(AdminRequest request) {
    return operatorWrites.recordWrite(
        replica.configurations().getNewest(), request, replica.log().getLastIndex() + 1);
  }

  private QuorumRecord createRecord(ResizeRequest request, QuorumSize size) {
    return QuorumRecord.newBuilder()
        .setWrite(size.write())
        .setRead(size.read())
        .setPinned(request.getPin())
        .setReason(request.getReason())
        .setIndex(replica.log().getLastIndex() + 1)
        .build();
  }
}
