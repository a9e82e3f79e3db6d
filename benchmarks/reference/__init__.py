"""The steps of benchmarks/reference-cluster. docs/benchmarking.md describes them."""
