// Runs the commands of docs/secured-cluster.md as they are written, on other ports.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { BINARY } from "./cluster.js";

const PORT_SUFFIXES = ["000", "201", "202", "203", "301", "302", "303"];

const PROLOGUE = `
set -euo pipefail
trap 'kill -KILL $(jobs -p) 2> /dev/null || true; wait' EXIT
get_status() {
  curl -s -o /dev/null -w '%{http_code}' --cacert ca.crt -u "user:$1" --pinnedpubkey pinned.pem "$FRESHDEX_URL"
}
wait_for_log() { until grep -q "$1" production-1.log; do sleep 0.1; done; }
`;

const RELOAD_CHECKS = `
openssl pkey -in node.key -pubout -out pinned.pem
wait_for_log 'reloaded the certificate'
echo "after the reload: $(get_status "$former_key") $(get_status "$read_key")"
mv api-keys valid-keys; mv node.crt valid.crt
(cat valid-keys; echo mistake) > api-keys; touch node.crt
kill -HUP "\${node_pids[0]}"
wait_for_log 'keeping the previous certificate'
echo "after invalid files: $(get_status "$former_key") $(get_status "$read_key")"
mv valid-keys api-keys; mv valid.crt node.crt
`;

/** Returns the thousands of a set of free ports below the ephemeral range. */
async function findPortPrefix() {
  for (let prefix = 20; prefix < 32; prefix++) {
    const servers = PORT_SUFFIXES.map((suffix) => createServer().listen(Number(prefix + suffix), "127.0.0.1"));
    const results = await Promise.allSettled(servers.map((server) => once(server, "listening")));
    for (const server of servers) server.close();
    if (results.every(({ status }) => status === "fulfilled")) return prefix;
  }
  throw new Error("no set of ports is free");
}

test("tutorial starts a secured cluster, reloads its credentials and restores a backup", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "freshdex-"));
  context.after(() => rm(directory, { recursive: true }));
  const page = await readFile(join(import.meta.dirname, "../../docs/secured-cluster.md"), "utf8");
  const addChecks = (block) => (block.includes("-HUP") ? `former_key=$read_key\n${block}${RELOAD_CHECKS}` : block);
  const blocks = [...page.matchAll(/```sh\n(.*?)```/gs)].map(([, block]) => addChecks(block));
  const script = PROLOGUE + blocks.join("").replaceAll("127.0.0.1:9", `127.0.0.1:${await findPortPrefix()}`);
  const options = { cwd: directory, env: { PATH: `${dirname(BINARY)}:${process.env.PATH}` }, timeout: 180_000 };
  const { stdout } = await promisify(execFile)("bash", ["--norc", "-c", script], options);
  assert.match(stdout, /"hits":\[.*Red running shoes/);
  assert.match(stdout, /after the reload: 401 200/);
  assert.match(stdout, /after invalid files: 401 200/);
  assert.deepEqual(JSON.parse(stdout.trim().split("\n").at(-1))._source, { title: "Red running shoes" });
});
