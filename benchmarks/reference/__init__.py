"""The steps of benchmarks/reference-cluster. docs/reference-benchmark.md describes them."""
