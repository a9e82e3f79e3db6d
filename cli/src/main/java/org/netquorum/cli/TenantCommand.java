package org.netquorum.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.DeleteTenantRequest;
import org.netquorum.api.DeleteTenantResponse;
import org.netquorum.api.GetTenantRequest;
import org.netquorum.api.ListTenantsResponse;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantEndpoint;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tenant",
    description = "Set, show and delete tenants, with their quotas and endpoints.",
    subcommands = {
      TenantCommand.Put.class,
      TenantCommand.Get.class,
      TenantCommand.ListAll.class,
      TenantCommand.Delete.class
    })
@SuppressWarnings("NullAway.Init")
final class TenantCommand {
  static final class EndpointConverter implements ITypeConverter<TenantEndpoint> {
    private static final Pattern SWITCH_AND_PORT = Pattern.compile("(.*):([0-9]+)");

    @Override
    public TenantEndpoint convert(String text) {
      Matcher matcher = SWITCH_AND_PORT.matcher(text);
      return matcher.matches()
          ? TenantEndpoint.newBuilder()
              .setSwitch(matcher.group(1))
              .setPort(Integer.parseUnsignedInt(matcher.group(2)))
              .build()
          : TenantEndpoint.newBuilder().setSwitch(text).build();
    }
  }

  abstract static class SingleTenantCommand extends ClientCommand<Tenant> {
    @Parameters(paramLabel = "NAME", description = "The tenant's name.")
    String name;

    @Override
    void printResponse(Tenant tenant, PrintWriter output) {
      printTenants(List.of(tenant), output);
      if (tenant.getEndpointsCount() > 0) {
        Table table = new Table("SWITCH", "PORT");
        for (TenantEndpoint endpoint : tenant.getEndpointsList()) {
          table.addRow(
              endpoint.getSwitch(),
              endpoint.getPort() == 0 ? "all" : Integer.toUnsignedString(endpoint.getPort()));
        }
        output.println();
        table.print(output);
      }
    }
  }

  @Command(name = "put", description = "Create a tenant, or replace all its limits.")
  static final class Put extends SingleTenantCommand {
    @Option(
        names = "--max-mbps",
        paramLabel = "N",
        description = "The limit on the sum of its reservations' bandwidths. Default: none.")
    private @Nullable Long maxMbps;

    @Option(
        names = "--max-reservations",
        paramLabel = "N",
        description = "The limit on the number of its reservations. Default: none.")
    private @Nullable Integer maxReservations;

    @Option(
        names = "--endpoint",
        paramLabel = "SWITCH[:PORT]",
        converter = EndpointConverter.class,
        description =
            "A port or a whole switch at which its reservations may start and end; repeatable. Default: any that no tenant lists.")
    private List<TenantEndpoint> endpoints = new ArrayList<>();

    @Override
    Tenant sendRequest(NetquorumClient client) {
      Tenant.Builder tenant = Tenant.newBuilder().setName(name).addAllEndpoints(endpoints);
      if (maxMbps != null) {
        tenant.setMaxMbps(maxMbps);
      }
      if (maxReservations != null) {
        tenant.setMaxReservations(maxReservations);
      }
      return client.putTenant(tenant.build());
    }
  }

  @Command(name = "get", description = "Show the limits, usage and endpoints of a tenant.")
  static final class Get extends SingleTenantCommand {
    @Override
    Tenant sendRequest(NetquorumClient client) {
      return client.getTenant(GetTenantRequest.newBuilder().setName(name).build());
    }
  }

  @Command(name = "list", description = "Show the limits and usage of all tenants.")
  static final class ListAll extends ClientCommand<ListTenantsResponse> {
    @Override
    ListTenantsResponse sendRequest(NetquorumClient client) {
      return client.listTenants();
    }

    @Override
    void printResponse(ListTenantsResponse response, PrintWriter output) {
      printTenants(response.getTenantsList(), output);
    }
  }

  @Command(name = "delete", description = "Delete a tenant that has no reservations or tokens.")
  static final class Delete extends ClientCommand<DeleteTenantResponse> {
    @Parameters(paramLabel = "NAME", description = "The tenant's name.")
    private String name;

    @Override
    DeleteTenantResponse sendRequest(NetquorumClient client) {
      return client.deleteTenant(DeleteTenantRequest.newBuilder().setName(name).build());
    }

    @Override
    void printResponse(DeleteTenantResponse response, PrintWriter output) {
      output.println("deleted " + response.getName());
    }
  }

  private static void printTenants(List<Tenant> tenants, PrintWriter output) {
    Table table =
        new Table(
            "NAME", "RESERVED_MBPS", "MAX_MBPS", "RESERVATIONS", "MAX_RESERVATIONS", "ENDPOINTS");
    for (Tenant tenant : tenants) {
      table.addRow(
          tenant.getName(),
          tenant.getReservedMbps(),
          tenant.hasMaxMbps() ? tenant.getMaxMbps() : "",
          tenant.getReservationCount(),
          tenant.hasMaxReservations() ? tenant.getMaxReservations() : "",
          tenant.getEndpointCount());
    }
    table.print(output);
  }
}
