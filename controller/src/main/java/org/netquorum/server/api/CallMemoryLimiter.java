package org.netquorum.server.api;

import com.google.common.util.concurrent.RateLimiter;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the memory of the calls in progress. Above the limit, the address that holds the most
 * memory loses its largest connection. Thread-safe.
 */
final class CallMemoryLimiter {
  private static final Logger LOG = LoggerFactory.getLogger(CallMemoryLimiter.class);

  /** The memory of one connection. */
  final class Account {
    final ApiConnection connection;
    private long heldBytes;
    private boolean closed;

    private Account(ApiConnection connection) {
      this.connection = connection;
    }

    /** Returns whether the connection holds half of the limit, and so may start no further call. */
    boolean isFull() {
      return getHeldBytes() >= limitBytes / 2;
    }

    /** Returns whether work that can wait should start. It leaves room for all other calls. */
    boolean hasSpareMemory() {
      return getHeldBytes() < limitBytes / 4 && totalBytes.get() < limitBytes / 2;
    }

    synchronized boolean isClosed() {
      return closed;
    }

    /** A negative {@code byteCount} returns memory. */
    void addBytes(long byteCount) {
      synchronized (this) {
        if (closed) {
          return;
        }
        heldBytes += byteCount;
      }
      if (totalBytes.addAndGet(byteCount) > limitBytes) {
        evictConnections();
      }
    }

    /** Returns all memory of the connection. */
    synchronized void close() {
      closed = true;
      accounts.remove(this);
      totalBytes.addAndGet(-heldBytes);
      heldBytes = 0;
    }

    private synchronized long getHeldBytes() {
      return heldBytes;
    }
  }

  private final long limitBytes;
  private final Set<Account> accounts = ConcurrentHashMap.newKeySet();
  private final AtomicLong totalBytes = new AtomicLong();
  private final RateLimiter warningRate = RateLimiter.create(1.0 / 60);

  CallMemoryLimiter(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long getTotalBytes() {
    return totalBytes.get();
  }

  Account openAccount(ApiConnection connection) {
    Account account = new Account(connection);
    accounts.add(account);
    return account;
  }

  private synchronized void evictConnections() {
    while (totalBytes.get() > limitBytes && !accounts.isEmpty()) {
      Map<@Nullable InetAddress, Long> bytesByAddress = new HashMap<>();
      accounts.forEach(account ->
          bytesByAddress.merge(account.connection.getAddress(), account.getHeldBytes(), Long::sum));
      accounts.stream()
          .max(
              Comparator.<Account>comparingLong(
                      account -> bytesByAddress.getOrDefault(account.connection.getAddress(), 0L))
                  .thenComparingLong(Account::getHeldBytes))
          .ifPresent(this::evictConnection);
    }
  }

  private void evictConnection(Account account) {
    if (warningRate.tryAcquire()) {
      LOG.warn(
          "Closing an API connection from {}: its unfinished requests and unread replies hold {} bytes, and the limit for all clients is {}",
          account.connection.getAddress(),
          account.getHeldBytes(),
          limitBytes);
    }
    account.close();
    account.connection.abort();
  }
}
