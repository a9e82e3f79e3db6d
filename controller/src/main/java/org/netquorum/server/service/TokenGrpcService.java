package org.netquorum.server.service;

import io.grpc.stub.StreamObserver;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.CreateTokenRequest;
import org.netquorum.api.CreateTokenResponse;
import org.netquorum.api.ListTokensRequest;
import org.netquorum.api.ListTokensResponse;
import org.netquorum.api.RevokeTokenRequest;
import org.netquorum.api.RevokeTokenResponse;
import org.netquorum.api.Token;
import org.netquorum.api.TokenServiceGrpc;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;
import org.netquorum.model.Member;
import org.netquorum.reservation.Arguments;
import org.netquorum.runtime.WriteFence;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.server.api.CallFences;
import org.netquorum.token.TokenManager;
import org.netquorum.token.TokenTable;
import org.netquorum.token.wire.TokenRecord;

/** Creates, lists and revokes tokens. A secret exists only in the reply to its creation. */
public final class TokenGrpcService extends TokenServiceGrpc.TokenServiceImplBase {
  private final Executor stateThread;
  private final @Nullable TokenManager manager;

  /** {@code manager} is null in a cluster without credentials. */
  public TokenGrpcService(Executor stateThread, @Nullable TokenManager manager) {
    this.stateThread = stateThread;
    this.manager = manager;
  }

  @Override
  public void createToken(
      CreateTokenRequest request, StreamObserver<CreateTokenResponse> observer) {
    runOperation(
        observer,
        (tokens, fence) -> {
          String name = Arguments.checkName("name", request.getName());
          Role role = parseRole(Arguments.checkName("role", request.getRole()));
          String secret = TokenFile.generateToken();
          TokenRecord.Builder token =
              TokenTable.createRecord(name, role, TokenFile.computeHash(secret)).toBuilder();
          if (request.hasHighestPriority()) {
            token.setHighestPriority(parseHighestPriority(request.getHighestPriority(), role));
          }
          if (!request.getTenant().isEmpty()) {
            token.setTenant(parseTenant(request, role));
          }
          return tokens
              .createToken(token.build(), fence)
              .thenApply(unconfirmedIds ->
                  CreateTokenResponse.newBuilder()
                      .setName(name)
                      .setRole(role.getName())
                      .setSecret(secret)
                      .addAllUnconfirmedControllers(formatIds(unconfirmedIds))
                      .build());
        });
  }

  @Override
  public void listTokens(ListTokensRequest request, StreamObserver<ListTokensResponse> observer) {
    Replies.reply(
        observer,
        () ->
            CompletableFuture.completedFuture(requireManager())
                .thenComposeAsync(TokenManager::readTokens, stateThread)
                .thenApply(TokenGrpcService::encodeTable));
  }

  @Override
  public void revokeToken(
      RevokeTokenRequest request, StreamObserver<RevokeTokenResponse> observer) {
    runOperation(
        observer,
        (tokens, fence) ->
            tokens
                .revokeToken(Arguments.checkName("name", request.getName()), fence)
                .thenApply(unconfirmedIds ->
                    RevokeTokenResponse.newBuilder()
                        .setName(request.getName())
                        .addAllUnconfirmedControllers(formatIds(unconfirmedIds))
                        .build()));
  }

  /** The result completes once this controller has applied each change whose reply was sent. */
  CompletableFuture<?> awaitCompletedChanges() {
    return manager == null
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.completedFuture(manager)
            .thenComposeAsync(TokenManager::readTokens, stateThread);
  }

  private <R> void runOperation(
      StreamObserver<R> observer,
      BiFunction<TokenManager, WriteFence, CompletableFuture<R>> operation) {
    Replies.reply(
        observer,
        () -> {
          WriteFence fence = CallFences.getCurrent();
          return CompletableFuture.completedFuture(requireManager())
              .thenComposeAsync(tokens -> operation.apply(tokens, fence), stateThread);
        });
  }

  private TokenManager requireManager() {
    if (manager == null) {
      throw Arguments.createError("this cluster has no credentials, so it uses no tokens");
    }
    return manager;
  }

  private static Role parseRole(String name) {
    return Arrays.stream(Role.values())
        .filter(role -> role.getName().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            Arguments.createError("role \"" + name + "\" must be reader, application or operator"));
  }

  private static int parseHighestPriority(int priority, Role role) {
    if (role != Role.APPLICATION) {
      throw Arguments.createError(
          "highest_priority requires the role application, not " + role.getName());
    }
    return (int)
        Arguments.checkRange(
            "highest_priority",
            Integer.toUnsignedLong(priority),
            DemandOptions.HIGHEST_PRIORITY,
            DemandOptions.DEFAULT_PRIORITY);
  }

  private static String parseTenant(CreateTokenRequest request, Role role) {
    String tenant = request.getTenant();
    boolean isAll = tenant.equals(Grant.ALL_TENANTS);
    if (role == (isAll ? Role.APPLICATION : Role.OPERATOR)) {
      throw Arguments.createError(
          "tenant \"%s\" is not valid with the role %s".formatted(tenant, role.getName()));
    }
    // All tokens must fit one log entry.
    Arguments.checkRange(
        "the byte count of name and tenant",
        request.getNameBytes().size() + request.getTenantBytes().size(),
        0,
        Arguments.MAX_NAME_BYTES);
    return isAll ? tenant : Arguments.parseTenant("tenant", tenant);
  }

  private static Token encodeToken(TokenRecord token) {
    String tenant = TokenTable.getGrant(token).tenant();
    Token.Builder encoded =
        Token.newBuilder()
            .setName(token.getName())
            .setRole(TokenTable.getRole(token).getName())
            .setTenant(tenant == null ? Grant.ALL_TENANTS : Grant.formatTenant(tenant));
    if (token.hasHighestPriority()) {
      encoded.setHighestPriority(token.getHighestPriority());
    }
    return encoded.build();
  }

  private static ListTokensResponse encodeTable(TokenTable table) {
    return ListTokensResponse.newBuilder()
        .addAllTokens(
            table.getState().getTokensList().stream()
                .map(TokenGrpcService::encodeToken)
                .sorted(Comparator.comparing(Token::getName))
                .toList())
        .build();
  }

  private static List<String> formatIds(List<Integer> ids) {
    return ids.stream().map(Member::formatId).toList();
  }
}
