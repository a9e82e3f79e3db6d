# CRASH-320: a start-up cache from another processor crashes the JVM

**How it showed.** A build from a host with AVX-512 was copied, with its AOT caches, to 104 machines of mixed types. In 90 logs the JVM ended with `SIGILL` in an `AdapterBlob`, some of them only
after half a minute, and the cluster lost its majority. The same happens to a machine image or a container that is built on one processor and runs on another.

**Cause.** JDK 25 stores the machine code of its call adapters in the cache, 905 entries here, and loads it without comparing the processors.

**Fix.** The launcher passes `-XX:-AOTAdapterCaching`, with which `-Xlog:aot+codecache*` shows that no code is loaded. The classes and profiles in the cache do not depend on the processor.
