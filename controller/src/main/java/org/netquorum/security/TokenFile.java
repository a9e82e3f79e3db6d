package org.netquorum.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.netquorum.config.JsonFiles.requireField;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.JsonFiles;

/**
 * The content of {@code tokens.json}: the first API tokens of a cluster, as SHA-256 hashes. Tokens
 * are 256 random bits, so the hash needs no salt or key stretching.
 */
public record TokenFile(List<Entry> tokens) {
  /** That many tokens fit in one log entry, whatever their names. */
  public static final int MAX_TOKEN_COUNT = 5_000;

  private static final int TOKEN_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** One token. */
  public record Entry(@Nullable String name, Role role, String sha256) {
    public Entry {
      requireField("role", role);
      // The message omits the value, which might be a token entered by mistake.
      if (!requireField("sha256", sha256).matches("[0-9a-fA-F]{64}")) {
        throw new IllegalArgumentException("sha256 must be 64 hexadecimal digits");
      }
    }
  }

  public TokenFile {
    Set<String> hashes = new HashSet<>();
    for (Entry token : requireField("tokens", tokens)) {
      String hash = requireField("each element of tokens", token).sha256();
      if (!hashes.add(hash.toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException("sha256 " + hash + " is repeated");
      }
    }
    if (tokens.size() > MAX_TOKEN_COUNT) {
      throw new IllegalArgumentException(
          "tokens has " + tokens.size() + " elements; the limit is " + MAX_TOKEN_COUNT);
    }
  }

  public static TokenFile read(Path file) throws IOException {
    return JsonFiles.read(file, TokenFile.class);
  }

  /** Returns the content of a token file that accepts the given tokens. */
  public static String format(Map<Role, String> tokenByRole) throws IOException {
    List<Entry> tokens = new ArrayList<>();
    tokenByRole.forEach((role, token) ->
        tokens.add(
            new Entry(
                role.getName(), role, HexFormat.of().formatHex(computeHash(token).toByteArray()))));
    return JsonFiles.format(new TokenFile(tokens));
  }

  public static String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(bytes);
    return "nq_" + HexFormat.of().formatHex(bytes);
  }

  public static ByteString computeHash(String token) {
    return ByteString.copyFrom(Hashing.sha256().hashString(token, UTF_8).asBytes());
  }
}
