package org.netquorum.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.netquorum.config.JsonFiles.requireField;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.InvalidFileException;
import org.netquorum.config.JsonFiles;

/**
 * The API tokens that a controller accepts, as SHA-256 hashes. Tokens are 256 random bits, so the
 * hash needs no salt or key stretching.
 */
public final class TokenFile {
  private static final int TOKEN_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private record TokenJson(@Nullable String name, Role role, String sha256) {
    TokenJson {
      requireField("role", role);
      // The message omits the value, which might be a token entered by mistake.
      if (!requireField("sha256", sha256).matches("[0-9a-fA-F]{64}")) {
        throw new IllegalArgumentException("sha256 must be 64 hexadecimal digits");
      }
    }
  }

  private record FileJson(List<TokenJson> tokens) {
    FileJson {
      requireField("tokens", tokens)
          .forEach(token -> requireField("each element of tokens", token));
    }
  }

  private final Map<String, Role> roleByHash;

  private TokenFile(Map<String, Role> roleByHash) {
    this.roleByHash = roleByHash;
  }

  public static TokenFile read(Path file) throws IOException {
    Map<String, Role> roleByHash = new HashMap<>();
    for (TokenJson token : JsonFiles.read(file, FileJson.class).tokens()) {
      if (roleByHash.put(token.sha256().toLowerCase(Locale.ROOT), token.role()) != null) {
        throw new InvalidFileException(file, "sha256 " + token.sha256() + " is repeated");
      }
    }
    return new TokenFile(roleByHash);
  }

  /** Returns the content of a token file that accepts the given tokens. */
  public static String format(Map<Role, String> tokenByRole) throws IOException {
    List<TokenJson> tokens = new ArrayList<>();
    tokenByRole.forEach(
        (role, token) -> tokens.add(new TokenJson(role.getName(), role, computeHash(token))));
    return JsonFiles.format(new FileJson(tokens));
  }

  public static String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(bytes);
    return "nq_" + HexFormat.of().formatHex(bytes);
  }

  /** Returns the role of {@code token}, or null if it is unknown. Callable from any thread. */
  public @Nullable Role findRole(String token) {
    return roleByHash.get(computeHash(token));
  }

  private static String computeHash(String token) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }
}
