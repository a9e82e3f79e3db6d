package org.netquorum.consensus.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** Loads the consensus classes and their tests afresh, with one edit compiled into one class. */
final class MutantLoader extends ClassLoader {
  private static final String PACKAGE_PREFIX = "org.netquorum.consensus.";

  private final Path outputDirectory;

  /** {@code original} must occur exactly once in the class's source; whitespace is ignored. */
  MutantLoader(String className, String original, String replacement, Path outputDirectory)
      throws IOException {
    super(MutantLoader.class.getClassLoader());
    this.outputDirectory = outputDirectory;
    Path sourceDirectory =
        Path.of(
            System.getProperty("netquorum.home"),
            "controller/src/main/java/org/netquorum/consensus");
    String pattern =
        original
            .replace(" ", "")
            .chars()
            .mapToObj(character -> Pattern.quote(Character.toString(character)))
            .collect(Collectors.joining("\\s*"));
    String[] parts =
        Files.readString(sourceDirectory.resolve(className + ".java")).split(pattern, -1);
    if (parts.length != 2) {
      throw new IllegalArgumentException(
          "\"%s\" occurs %d times in %s".formatted(original, parts.length - 1, className));
    }
    Path source = outputDirectory.resolve(className + ".java");
    Files.writeString(source, String.join(replacement, parts));
    String[] arguments = {
      "-proc:none",
      "-cp",
      System.getProperty("java.class.path"),
      "-d",
      outputDirectory.toString(),
      source.toString()
    };
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) != 0) {
      throw new IllegalArgumentException("the mutant of " + className + " does not compile");
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(PACKAGE_PREFIX) || name.startsWith(PACKAGE_PREFIX + "wire.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    String resource = name.replace('.', '/') + ".class";
    Path mutant = outputDirectory.resolve(resource);
    try (InputStream input =
        Files.exists(mutant) ? Files.newInputStream(mutant) : getResourceAsStream(resource)) {
      byte[] bytes = input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }
}
