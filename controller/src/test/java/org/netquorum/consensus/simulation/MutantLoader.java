package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** Loads the protocol classes and their tests afresh, with one edit compiled into one class. */
public final class MutantLoader extends ClassLoader {
  private static final Pattern RELOADED_CLASSES =
      Pattern.compile("org\\.netquorum\\.(consensus|migration|quorum|reservation)\\.(?!wire\\.).*");

  private final Pattern reloadedClasses;
  private final Path outputDirectory;

  /**
   * @param className the path of the source file below {@code org/netquorum}, without its extension
   * @param original occurs exactly once in that file; whitespace is ignored
   */
  public MutantLoader(String className, String original, String replacement, Path outputDirectory)
      throws IOException {
    this(RELOADED_CLASSES, className, original, replacement, outputDirectory);
  }

  /** Loads the classes whose names match {@code reloadedClasses} afresh. */
  public MutantLoader(
      Pattern reloadedClasses,
      String className,
      String original,
      String replacement,
      Path outputDirectory)
      throws IOException {
    super(MutantLoader.class.getClassLoader());
    this.reloadedClasses = reloadedClasses;
    this.outputDirectory = outputDirectory;
    Path sourceDirectory =
        Path.of(System.getProperty("netquorum.home"), "controller/src/main/java/org/netquorum");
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
    Path source = outputDirectory.resolve(Path.of(className).getFileName() + ".java");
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

  /** Runs a test method on the mutant, and asserts that it fails with a matching message. */
  public void assertTestFails(String testClassName, String methodName, String messagePattern)
      throws ReflectiveOperationException {
    Class<?> testClass = loadClass(testClassName);
    var constructor = testClass.getDeclaredConstructor();
    var method = testClass.getDeclaredMethod(methodName);
    constructor.setAccessible(true);
    method.setAccessible(true);
    Object test = constructor.newInstance();

    Throwable failure =
        assertThrows(InvocationTargetException.class, () -> method.invoke(test)).getCause();
    assertTrue(
        failure instanceof AssertionError
            && failure.getMessage().matches("(?s).*(" + messagePattern + ").*"),
        failure.toString());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!reloadedClasses.matcher(name).matches()) {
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
