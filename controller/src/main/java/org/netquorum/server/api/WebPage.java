package org.netquorum.server.api;

import com.google.common.io.Resources;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.file.FileService;
import com.linecorp.armeria.server.file.HttpFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;

/** Serves the files of the web page, and the graph library from its WebJar. */
final class WebPage {
  private static final HttpHeaders HEADERS =
      HttpHeaders.of(
          HttpHeaderNames.CONTENT_SECURITY_POLICY,
          "default-src 'self'; frame-ancestors 'none'; form-action 'none'",
          HttpHeaderNames.X_CONTENT_TYPE_OPTIONS,
          "nosniff",
          HttpHeaderNames.CACHE_CONTROL,
          "no-cache");

  private WebPage() {}

  static void addRoutes(ServerBuilder builder) throws IOException {
    ClassLoader classLoader = WebPage.class.getClassLoader();
    builder.service(
        "/cytoscape.js",
        HttpFile.builder(classLoader, getLibraryPath())
            .setHeaders(HEADERS)
            .contentType(MediaType.TEXT_JAVASCRIPT_UTF_8)
            .build()
            .asService()
            .decorate(RequestStreamingService::new));
    builder.serviceUnder(
        "/",
        FileService.builder(classLoader, "org/netquorum/console")
            .setHeaders(HEADERS)
            .build()
            .orElse((context, request) ->
                HttpResponse.ofFailure(HttpErrors.createPathError(context.path())))
            .decorate(RequestStreamingService::new));
  }

  private static String getLibraryPath() throws IOException {
    Properties artifact = new Properties();
    try (InputStream input =
        Resources.getResource(
                WebPage.class, "/META-INF/maven/org.webjars.npm/cytoscape/pom.properties")
            .openStream()) {
      artifact.load(input);
    }
    return "META-INF/resources/webjars/cytoscape/%s/dist/cytoscape.esm.min.mjs"
        .formatted(artifact.getProperty("version"));
  }
}
