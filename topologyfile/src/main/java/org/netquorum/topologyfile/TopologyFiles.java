package org.netquorum.topologyfile;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.config.InputFiles;
import org.netquorum.config.InvalidFileException;
import org.netquorum.config.OutputFiles;
import org.netquorum.topologyfile.NodeImporter.ImportedNode;

/** Reads node-link JSON, GraphML and GML, and writes node-link JSON. */
public final class TopologyFiles {
  static final int MAX_MEBIBYTES = 256;

  private interface Parser {
    ParsedGraph parse(Path file, byte[] content) throws IOException;
  }

  private TopologyFiles() {}

  public static TopologyFile read(Path file) throws IOException {
    return read(file, ImportDefaults.STANDARD);
  }

  public static TopologyFile read(Path file, ImportDefaults defaults) throws IOException {
    return read(file, defaults, Topology.getDefaultInstance());
  }

  /**
   * Reads the format that the extension names; a bad file throws {@link InvalidFileException}.
   *
   * @param stored the inventory that the file adds to. For its switches and links, the fields that
   *     the file omits stay unset.
   */
  public static TopologyFile read(Path file, ImportDefaults defaults, Topology stored)
      throws IOException {
    ParsedGraph graph = selectParser(file).parse(file, InputFiles.read(file, MAX_MEBIBYTES));
    if (graph.nodes().isEmpty() && graph.edges().isEmpty()) {
      throw new InvalidFileException(file, "contains no nodes");
    }
    ImportSummary summary = new ImportSummary();
    Map<String, ImportedNode> nodes = NodeImporter.importNodes(graph, defaults, stored, summary);
    NumberedNodes.requireKnownIdentity(graph, nodes, stored);
    Topology topology =
        Topology.newBuilder()
            .addAllNodes(nodes.values().stream().map(imported -> imported.node().build()).toList())
            .addAllLinks(new LinkImporter(nodes, defaults, stored, summary).importLinks(graph))
            .build();
    List<String> lines = new ArrayList<>(List.of(TopologyFile.describeSize(topology)));
    lines.addAll(summary.formatLines());
    return new TopologyFile(
        topology,
        collectValues(nodes, Attribute.ROLE),
        collectValues(nodes, Attribute.LABEL),
        lines);
  }

  /** Writes node-link JSON with one node or link per line, replacing {@code file}. */
  public static void write(TopologyFile content, Path file) throws IOException {
    OutputFiles.write(file, output -> writeJson(content, output));
  }

  private static void writeJson(TopologyFile content, OutputStream output) throws IOException {
    try (JsonGenerator json = new JsonFactory().createGenerator(output)) {
      json.setPrettyPrinter(
          new DefaultPrettyPrinter(
                  Separators.createDefaultInstance()
                      .withObjectFieldValueSpacing(Separators.Spacing.NONE))
              .withObjectIndenter(DefaultPrettyPrinter.NopIndenter.instance)
              .withArrayIndenter(new DefaultIndenter("", "\n")));
      json.writeStartObject();
      json.writeBooleanField("directed", false);
      json.writeBooleanField("exact_text", true);
      json.writeBooleanField("multigraph", true);
      json.writeArrayFieldStart("nodes");
      for (Node node : content.topology().getNodesList()) {
        json.writeStartObject();
        json.writeStringField("id", node.getId());
        json.writeFieldName("dpid");
        json.writeNumber(Long.toUnsignedString(node.getDpid()));
        writeIfPresent(json, "region", node.getRegion().isEmpty() ? null : node.getRegion());
        writeIfPresent(json, "role", content.roles().get(node.getId()));
        writeIfPresent(json, "label", content.labels().get(node.getId()));
        InventoryAttributes.writeNode(node, json);
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeArrayFieldStart("links");
      for (Link link : content.topology().getLinksList()) {
        json.writeStartObject();
        json.writeStringField("source", link.getSource());
        json.writeStringField("target", link.getTarget());
        json.writeNumberField("source_port", Integer.toUnsignedLong(link.getSourcePort()));
        json.writeNumberField("target_port", Integer.toUnsignedLong(link.getTargetPort()));
        if (link.hasCapacityMbps()) {
          json.writeNumberField("capacity_mbps", link.getCapacityMbps());
        }
        if (link.hasDelayUs()) {
          json.writeNumberField("delay_us", link.getDelayUs());
        }
        InventoryAttributes.writeLink(link, json);
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeEndObject();
      json.writeRaw('\n');
    }
  }

  private static Parser selectParser(Path file) throws InvalidFileException {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "json" -> NodeLinkParser::parse;
      case "graphml", "xml" -> GraphmlParser::parse;
      case "gml" -> GmlParser::parse;
      default ->
          throw new InvalidFileException(
              file, "the extension must be .json (node-link), .graphml, .xml (GraphML) or .gml");
    };
  }

  private static Map<String, String> collectValues(
      Map<String, ImportedNode> nodes, Attribute attribute) {
    Map<String, String> values = new LinkedHashMap<>();
    nodes.forEach((id, node) -> values.compute(id, (_, _) -> node.element().findText(attribute)));
    return values;
  }

  private static void writeIfPresent(JsonGenerator json, String key, @Nullable String value)
      throws IOException {
    if (value != null) {
      json.writeStringField(key, value);
    }
  }
}
