# WRONG-901: `switch-certificate revoke` reported success for a controller's certificate

**Found by** an independent model tester of the operator's tools, by reading.

**Cause.** The command refused only an authority's certificate. Both kinds of certificate are named `certificate.pem`, and the list that it writes applies only to switches, so the controller's key stayed valid.

**Fix.** A certificate of the cluster's controller authority is refused, with the name of the right command.
One of an unknown issuer is still accepted, since an operator's own authority may have issued it, and the list names only its key.

**Test.** `ClusterInitializerTest.certificateOfAControllerIsNotRevokedAsASwitch`. **Cost.** None.
