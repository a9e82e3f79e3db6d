package org.netquorum.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.netquorum.init.SwitchCredentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "switch-certificate",
    description = "Issue and revoke the certificates of single switches.",
    subcommands = {SwitchCertificateCommand.Issue.class, SwitchCertificateCommand.Revoke.class})
@SuppressWarnings("NullAway.Init")
final class SwitchCertificateCommand {
  abstract static class OfflineCommand implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Option(names = "--directory", required = true, description = "The directory that init wrote.")
    Path directory;
  }

  @Command(name = "issue", description = "Write a key and a certificate that is bound to a dpid.")
  static final class Issue extends OfflineCommand {
    @Parameters(paramLabel = "OUTPUT", description = "The directory to create.")
    private Path output;

    @Option(
        names = "--dpid",
        split = ",",
        paramLabel = "N",
        converter = DpidConverter.class,
        description = "In decimal. The bridges of one Open vSwitch share a certificate; list all.")
    private List<Long> dpids = new ArrayList<>();

    @Option(
        names = "--any-dpid",
        description =
            "Binds it to no dpid, for emulators. Whoever holds the key can impersonate every switch.")
    private boolean allowsAnyDpid;

    @Override
    public Integer call() throws IOException {
      if (allowsAnyDpid != dpids.isEmpty()) {
        throw new IllegalArgumentException("exactly one of --dpid and --any-dpid is required");
      }
      if (allowsAnyDpid) {
        SwitchCredentials.issueSharedCertificate(directory, output);
      } else {
        SwitchCredentials.issueCertificate(directory, dpids, output);
      }
      spec.commandLine()
          .getOut()
          .printf("Copy %s to the switch, and keep certificate.pem to revoke it.%n", output)
          .flush();
      return 0;
    }
  }

  @Command(name = "revoke", description = "Add a certificate to the list of revoked switches.")
  static final class Revoke extends OfflineCommand {
    @Parameters(paramLabel = "CERTIFICATE", description = "Its certificate.pem.")
    private Path certificateFile;

    @Override
    public Integer call() throws IOException {
      spec.commandLine()
          .getOut()
          .printf(
              "Copy %s to every controller, beside switch-authority.pem. It takes effect there within 10 s.%n",
              SwitchCredentials.revokeCertificate(directory, certificateFile))
          .flush();
      return 0;
    }
  }
}
