package org.netquorum.token;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.token.wire.NameWrite;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenHistory;
import org.netquorum.token.wire.TokenRecord;
import org.netquorum.token.wire.TokenState;

/** One immutable revision of the tokens, and the rules for changing it. */
public final class TokenTable {
  static final TokenTable EMPTY = new TokenTable(TokenState.getDefaultInstance());

  private static final int MAX_NAME_BYTES = 128;

  /** Leaves room for recoveries in a full table. A command with all tokens stays below 1 MiB. */
  private static final int MAX_TOKEN_COUNT_AFTER_RECOVERY = TokenFile.MAX_TOKEN_COUNT + 500;

  private static final int MAX_RECENT_WRITE_COUNT = 1024;

  private final TokenState state;
  private final Map<Long, TokenRecord> tokensById = new HashMap<>();
  private final Map<ByteString, TokenRecord> tokensByHash = new HashMap<>();
  private final Map<String, TokenRecord> tokensByName = new HashMap<>();

  TokenTable(TokenState state) {
    this.state = state;
    for (TokenRecord token : state.getTokensList()) {
      tokensByHash.put(token.getSha256(), token);
      tokensByName.put(token.getName(), token);
      tokensById.put(getTokenId(token), token);
    }
  }

  /** Reads a {@link TokenFile} as revision 0. */
  public static TokenTable readFile(Path file) throws IOException {
    return convertFile(TokenFile.read(file));
  }

  /** Returns revision 0. A token without a valid and unique name is named after its hash. */
  static TokenTable convertFile(TokenFile file) {
    TokenState.Builder state = TokenState.newBuilder();
    Set<String> names = new HashSet<>();
    for (TokenFile.Entry entry : file.tokens()) {
      String name = entry.name();
      String prefix = isValidName(name) && isValidName(name + "-00000000") ? name : "token";
      for (int attemptCount = 0; !isValidName(name) || !names.add(name); attemptCount++) {
        name =
            (attemptCount == 0 ? prefix : "token" + attemptCount)
                + "-"
                + entry.sha256().substring(0, 8);
      }
      ByteString hash = ByteString.copyFrom(HexFormat.of().parseHex(entry.sha256()));
      state.addTokens(
          createRecord(String.valueOf(name), entry.role(), hash).toBuilder().setImported(true));
    }
    return new TokenTable(state.build());
  }

  private static boolean isValidName(@Nullable String name) {
    return name != null
        && name.matches("\\P{Cc}+")
        && name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES;
  }

  public static TokenRecord createRecord(String name, Role role, ByteString hash) {
    return TokenRecord.newBuilder()
        .setName(name)
        .setRole(TokenRecord.Role.valueOf(role.name()))
        .setSha256(hash)
        .build();
  }

  public static Role getRole(TokenRecord token) {
    return Role.valueOf(token.getRole().name());
  }

  public TokenState getState() {
    return state;
  }

  long getRevision() {
    return state.getRevision();
  }

  TokenHistory getHistory() {
    return state.getHistory();
  }

  TokenTable withMembershipOf(TokenHistory history) {
    return new TokenTable(
        state.toBuilder()
            .setHistory(history.toBuilder().setRecoveryOffset(getHistory().getRecoveryOffset()))
            .build());
  }

  TokenVersion getVersion() {
    return new TokenVersion(getHistory(), state.getTerm(), getRevision());
  }

  boolean isNewerThan(TokenTable other) {
    return getVersion().isAfter(other.getVersion());
  }

  public @Nullable TokenRecord findToken(ByteString hash) {
    return tokensByHash.get(hash);
  }

  /** Returns the value by which a request names the token with {@code secret} to the leader. */
  public static long computeTokenId(String secret) {
    return truncateHash(TokenFile.computeHash(secret));
  }

  private static long computeNameHash(String name) {
    return truncateHash(TokenFile.computeHash(name));
  }

  private static long truncateHash(ByteString sha256) {
    return sha256.asReadOnlyByteBuffer().getLong();
  }

  public boolean hasTokenOfTenant(String tenant) {
    return state.getTokensList().stream().anyMatch(token -> token.getTenant().equals(tenant));
  }

  public static long getTokenId(TokenRecord token) {
    return truncateHash(token.getSha256());
  }

  public @Nullable TokenRecord findTokenById(long tokenId) {
    return tokensById.get(tokenId);
  }

  boolean containsTokenId(long tokenId) {
    return tokensById.containsKey(tokenId);
  }

  public static Grant getGrant(TokenRecord token) {
    return isOperator(token)
        ? Grant.UNRESTRICTED
        : new Grant(
            token.getTenant().equals(Grant.ALL_TENANTS) ? null : token.getTenant(),
            token.hasHighestPriority()
                ? token.getHighestPriority()
                : DemandOptions.DEFAULT_PRIORITY);
  }

  /** Returns an upper bound on the log index of the last creation or revocation of {@code name}. */
  long getLastWriteIndex(String name) {
    long nameHash = computeNameHash(name);
    return state.getRecentWritesList().stream()
        .filter(write -> write.getNameHash() == nameHash)
        .mapToLong(NameWrite::getIndex)
        .reduce(state.getUnlistedWriteIndex(), Math::max);
  }

  /** Returns the command that adds {@code token}, or throws {@link ApiException}. */
  TokenCommand planCreation(TokenRecord token) {
    return planAddition(token, TokenFile.MAX_TOKEN_COUNT);
  }

  /** Like {@link #planCreation}, for an operator who has no token with which to revoke others. */
  TokenCommand planRecovery(TokenRecord token) {
    return planAddition(token, MAX_TOKEN_COUNT_AFTER_RECOVERY);
  }

  private TokenCommand planAddition(TokenRecord token, int maxTokenCount) {
    if (tokensByName.containsKey(token.getName())) {
      throw new ApiException(
          Reason.ALREADY_EXISTS, "a token with name \"" + token.getName() + "\" already exists");
    }
    if (state.getTokensCount() >= maxTokenCount) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          "the cluster has reached its limit of %d tokens; revoke one first"
              .formatted(maxTokenCount));
    }
    return createCommand(token.getName()).addAddedTokens(token).build();
  }

  /**
   * Returns the command that removes a token, or throws {@link ApiException}. If no token has
   * {@code name}, the command only fences delayed creations.
   */
  TokenCommand planRevocation(String name) {
    TokenRecord token = tokensByName.get(name);
    if (token == null) {
      return createCommand(name).build();
    }
    if (isOperator(token) && countOperators() == 1) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          "name \"" + name + "\" is the last operator token; create another one first");
    }
    return createCommand(name).addRemovedNames(name).build();
  }

  long countOperators() {
    return state.getTokensList().stream().filter(TokenTable::isOperator).count();
  }

  private static boolean isOperator(TokenRecord token) {
    return token.getRole() == TokenRecord.Role.OPERATOR;
  }

  /** Returns the command after which this table has the tokens of {@code target}. */
  TokenCommand planImport(TokenTable target, List<Integer> pendingImportIds) {
    return createCommandAfter(target)
        .setReplacesTokens(true)
        .addAllAddedTokens(target.state.getTokensList())
        .addAllPendingImportIds(pendingImportIds)
        .build();
  }

  /**
   * Returns the command after which this table has the same tokens and is newer than {@code other}.
   */
  TokenCommand planVersionIncrease(TokenTable other) {
    return createCommandAfter(other)
        .addAllPendingImportIds(state.getPendingImportIdsList())
        .build();
  }

  private TokenCommand.Builder createCommandAfter(TokenTable other) {
    return TokenCommand.newBuilder()
        .setBaseRevision(getRevision())
        .setHistory(other.getHistory())
        .setTerm(other.isNewerThan(this) ? other.state.getTerm() + 1 : 0);
  }

  private TokenCommand.Builder createCommand(String name) {
    return TokenCommand.newBuilder()
        .setNameHash(computeNameHash(name))
        .setBaseRevision(getRevision())
        .addAllPendingImportIds(state.getPendingImportIdsList());
  }

  /** Returns the next revision. */
  TokenTable applyCommand(long index, TokenCommand command) {
    Set<String> removedNames = Set.copyOf(command.getRemovedNamesList());
    List<TokenRecord> tokens = new ArrayList<>(state.getTokensList());
    tokens.removeIf(token -> command.getReplacesTokens() || removedNames.contains(token.getName()));
    TokenState.Builder next =
        state.toBuilder()
            .clearTokens()
            .clearPendingImportIds()
            .setRevision(getRevision() + 1)
            .setTerm(Math.max(state.getTerm(), command.getTerm()))
            .setIndex(index)
            .setCommandId(command.getCommandId())
            .addAllTokens(tokens)
            .addAllTokens(command.getAddedTokensList())
            .addAllPendingImportIds(command.getPendingImportIdsList());
    if (command.hasHistory()) {
      next.setHistory(TokenHistories.mergeHistories(getHistory(), command.getHistory()));
    }
    if (command.getNameHash() != 0) {
      next.addRecentWrites(
          NameWrite.newBuilder().setNameHash(command.getNameHash()).setIndex(index));
    } else if (getRevision() > 0 && !next.getTokensList().equals(state.getTokensList())) {
      next.setUnlistedWriteIndex(index);
      // Otherwise a stored revocation of an earlier token of that name would apply to this one.
      for (TokenRecord token : command.getAddedTokensList()) {
        if (command.getReplacesTokens() && findToken(token.getSha256()) == null) {
          next.addRecentWrites(
              NameWrite.newBuilder().setNameHash(computeNameHash(token.getName())).setIndex(index));
        }
      }
    }
    while (next.getRecentWritesCount() > MAX_RECENT_WRITE_COUNT) {
      next.setUnlistedWriteIndex(
              Math.max(next.getUnlistedWriteIndex(), next.getRecentWrites(0).getIndex()))
          .removeRecentWrites(0);
    }
    return new TokenTable(next.build());
  }

  /**
   * Removes the tokens that {@code applied} has revoked by writes that this table lacks. A table of
   * a forked history can lack them although its version is newer. If this table has a newer
   * membership, {@code applied} precedes it or has lost the fork, and so does not count.
   */
  TokenTable applyMissingRevocations(TokenTable applied) {
    if (TokenHistories.hasNewerMembership(getHistory(), applied.getHistory())) {
      return this;
    }
    Set<Long> nameHashes = collectMissingNameHashes(applied);
    // A token with a write that applied lacks was created after the histories diverged.
    nameHashes.removeAll(applied.collectMissingNameHashes(this));
    if (nameHashes.isEmpty()) {
      return this;
    }
    List<TokenRecord> tokens = new ArrayList<>(state.getTokensList());
    tokens.removeIf(token ->
        applied.findToken(token.getSha256()) == null
            && nameHashes.contains(computeNameHash(token.getName())));
    return new TokenTable(state.toBuilder().clearTokens().addAllTokens(tokens).build());
  }

  /** Returns the name hashes of the writes of {@code other} that this table has never listed. */
  private Set<Long> collectMissingNameHashes(TokenTable other) {
    Set<NameWrite> writes = Set.copyOf(state.getRecentWritesList());
    long evictedIndex =
        state.getRecentWritesCount() < MAX_RECENT_WRITE_COUNT ? 0 : state.getUnlistedWriteIndex();
    Set<Long> nameHashes = new HashSet<>();
    for (NameWrite write : other.state.getRecentWritesList()) {
      if (write.getIndex() > evictedIndex && !writes.contains(write)) {
        nameHashes.add(write.getNameHash());
      }
    }
    return nameHashes;
  }

  /** Returns whether the {@code tokens.json} of {@code controllerId} has yet to be imported. */
  boolean awaitsImport(int controllerId) {
    return getRevision() == 0 || state.getPendingImportIdsList().contains(controllerId);
  }

  /**
   * Keeps only those imported tokens that {@code other} also has, each with the lower role. An
   * operator revoked a token by deleting it from files, so one file that lacks it is the evidence.
   */
  TokenTable intersectImports(TokenTable other) {
    TokenState.Builder merged = state.toBuilder().clearTokens();
    for (TokenRecord token : state.getTokensList()) {
      TokenRecord otherToken = other.findToken(token.getSha256());
      if (!token.getImported()) {
        merged.addTokens(token);
      } else if (otherToken != null) {
        merged.addTokens(
            token.toBuilder()
                .setRole(Collections.min(List.of(token.getRole(), otherToken.getRole()))));
      }
    }
    return new TokenTable(merged.build());
  }
}
