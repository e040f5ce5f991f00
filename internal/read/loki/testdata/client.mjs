// Reads a gateway's URL as JSON, pushes lines there, and checks what it reads back.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { GrafanaApi } from "@myunisoft/loki";

const { Loki: loki } = new GrafanaApi({ remoteApiURL: JSON.parse(readFileSync(0, "utf8")) });
const ago = (seconds) => `${Date.now() - seconds * 1000}000000`;
const values = [[ago(600), "order 2 failed"], [ago(700), "order 1 paid"]];
await loki.push([{ stream: { app: "cart", env: "prod" }, values }, { stream: { app: "till" }, values }]);

const range = { start: "1h" };
assert.deepEqual((await loki.queryRange('{app="cart"} |= "failed"', range)).logs, ["order 2 failed"]);
assert.deepEqual((await loki.queryRangeStream('{env="prod"}', range)).streams, [
  { labels: { app: "cart", env: "prod", service_name: "cart", detected_level: "unknown" }, values },
]);
const { metrics } = await loki.queryRangeMatrix('sum by (app) (count_over_time({app=~".+"}[30m]))', range);
assert.deepEqual(metrics.map((m) => [m.labels.app, m.values.at(-1)[1]]), [["cart", "2"], ["till", "2"]]);
assert.deepEqual(await loki.labels(), ["app", "env", "service_name"]);
assert.deepEqual(await loki.labelValues("app"), ["cart", "till"]);
assert.deepEqual(await loki.series('{app="till"}'), [{ app: "till", service_name: "till" }]);
console.log("true");
