# MINOR-2: `init` accepted host names that then failed

**Found by** an independent model tester who followed public bug reports of similar systems. A final dot gave a certificate that matched no name, and an underscore made `drain` fail.

**Cause.** `init` accepted more than URLs and certificates can name.

**Fix.** `ClusterDescription` refuses such a host, and names the cause.

**Test.** `ClusterInitializerTest.hostThatAUrlOrCertificateCannotNameIsRefused`.

**Cost.** Existing configurations with such names still start.
