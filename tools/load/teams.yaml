# Fifty datasets and twenty rules, for pinned. Every rule is tried on every line, and the routes match many.
# The masks and drops match none of the generated lines, so that answers can still be checked.
# Use ROLE=teams, CONNECTIONS=60 and FLAGS="--datasets 50", since that role cannot read the dataset default.
datasets:
  d0: {retention: 14d}
  d1: {retention: 30d}
  d2: {retention: 400d, quota: 1GB/s}
  d3: {retention: 14d}
  d4: {retention: 30d}
  d5: {retention: 400d, quota: 1GB/s}
  d6: {retention: 14d}
  d7: {retention: 30d}
  d8: {retention: 400d, quota: 1GB/s}
  d9: {retention: 14d}
  d10: {retention: 30d}
  d11: {retention: 400d, quota: 1GB/s}
  d12: {retention: 14d}
  d13: {retention: 30d}
  d14: {retention: 400d, quota: 1GB/s}
  d15: {retention: 14d}
  d16: {retention: 30d}
  d17: {retention: 400d, quota: 1GB/s}
  d18: {retention: 14d}
  d19: {retention: 30d}
  d20: {retention: 400d, quota: 1GB/s}
  d21: {retention: 14d}
  d22: {retention: 30d}
  d23: {retention: 400d, quota: 1GB/s}
  d24: {retention: 14d}
  d25: {retention: 30d}
  d26: {retention: 400d, quota: 1GB/s}
  d27: {retention: 14d}
  d28: {retention: 30d}
  d29: {retention: 400d, quota: 1GB/s}
  d30: {retention: 14d}
  d31: {retention: 30d}
  d32: {retention: 400d, quota: 1GB/s}
  d33: {retention: 14d}
  d34: {retention: 30d}
  d35: {retention: 400d, quota: 1GB/s}
  d36: {retention: 14d}
  d37: {retention: 30d}
  d38: {retention: 400d, quota: 1GB/s}
  d39: {retention: 14d}
  d40: {retention: 30d}
  d41: {retention: 400d, quota: 1GB/s}
  d42: {retention: 14d}
  d43: {retention: 30d}
  d44: {retention: 400d, quota: 1GB/s}
  d45: {retention: 14d}
  d46: {retention: 30d}
  d47: {retention: 400d, quota: 1GB/s}
  d48: {retention: 14d}
  d49: {retention: 30d}
roles:
  teams: {read: [d0, d1, d2, d3, d4, d5, d6, d7, d8, d9, d10, d11, d12, d13, d14, d15, d16, d17, d18, d19, d20, d21, d22, d23, d24, d25, d26, d27, d28, d29, d30, d31, d32, d33, d34, d35, d36, d37, d38, d39, d40, d41, d42, d43, d44, d45, d46, d47, d48, d49]}
rules:
  - {mask: '\b\d{4}( \d{4}){3}\b'}
  - {mask: '[\w.]+@[\w.]+\.(?:org|edu)\b'}
  - {mask: '(?i)password=\S+'}
  - {mask: 'Bearer [\w.-]+'}
  - {match: "path:=/livez", drop: true}
  - {match: "level:trace", drop: true}
  - {match: '"liveness probe"', drop: true}
  - {match: "service:=web status:=418", drop: true}
  - {match: "service:=web", dataset: d0}
  - {match: "service:=api", dataset: d1}
  - {match: "service:=checkout", dataset: d2}
  - {match: "service:=payments", dataset: d3}
  - {match: "service:=tracking", dataset: d4}
  - {match: "service:=orders", dataset: d5}
  - {match: "service:=routing", dataset: d6}
  - {match: "service:=inventory", dataset: d7}
  - {match: "service:=auth", dataset: d8}
  - {match: "service:=ledger", dataset: d9}
  - {match: "service:=pricing", dataset: d10}
  - {match: "service:=warehouse", dataset: d11}
