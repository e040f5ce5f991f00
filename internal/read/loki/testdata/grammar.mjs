// Reads a JSON list of queries, and prints whether the grammar takes each.
import { readFileSync } from "node:fs";
import { parser } from "@grafana/lezer-logql";

function isSound(query) {
  let sound = true;
  parser.parse(query).iterate({ enter: (node) => void (sound &&= !node.type.isError) });
  return sound;
}

console.log(JSON.stringify(JSON.parse(readFileSync(0, "utf8")).map(isSound)));
