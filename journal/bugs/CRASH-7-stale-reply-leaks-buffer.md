# CRASH-7: a view reply that turned stale leaked its buffer

**Found by** an independent model reviewer of the tests. Direct memory grew with every read that was refused during its encoding.

**Cause.** The age check threw inside the gRPC library's serialization, which does not release its buffer on an exception.

**Fix.** `ViewReplyMarshaller` encodes and checks the reply before the library copies any of it.

**Test.** `ViewEncodingTest`.

**Cost.** None measured.
