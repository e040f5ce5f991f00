# Pieces of IDs, and processors without AVX-512

**Decision.** Merges index every four digits of hexadecimal IDs. That adds 8% to a fleet's container segments in their first day, and 1.3% to a replica's ingest CPU.
