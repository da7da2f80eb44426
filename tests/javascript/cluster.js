// Runs `freshdex dev` on free loopback ports, with temporary data. FRESHDEX_BINARY names the binary.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

export const BINARY = process.env.FRESHDEX_BINARY ?? join(import.meta.dirname, "../../target/debug/freshdex");

/**
 * Returns `{ url, pid }` of the `nodes`, by node id, and of the `store`. The cluster stops at the end of the test `context`.
 * `environment` configures the nodes, and `onLogEvent` receives their warnings and errors.
 */
export async function startCluster(context, { environment, onLogEvent } = {}) {
  const dataDirectory = await mkdtemp(join(tmpdir(), "freshdex-"));
  const logArgs = onLogEvent ? ["--log-format", "json"] : ["--log-level", "error"];
  const args = ["dev", "--port", "0", "--data-dir", dataDirectory, ...logArgs];
  const stdio = ["ignore", "pipe", onLogEvent ? "pipe" : "inherit"];
  const child = spawn(BINARY, args, { stdio, env: { ...process.env, ...environment } });
  if (onLogEvent)
    createInterface(child.stderr).on("line", (line) => onLogEvent(JSON.parse(line.slice(line.indexOf("{")))));
  const exit = once(child, "exit");
  context.after(async () => {
    child.kill();
    await exit;
    await rm(dataDirectory, { recursive: true });
  });
  const nodes = new Map();
  let store;
  for await (const line of createInterface(child.stdout)) {
    if (line.includes("is ready")) {
      return { nodes, store };
    }
    const [, name, url, pid] = line.match(/^(node-\d+|store) +(\S+) +\(pid (\d+)\)/) ?? [];
    if (name === "store") {
      store = { url, pid: Number(pid) };
    } else if (name) {
      nodes.set(name, { url, pid: Number(pid) });
    }
  }
  throw new Error("freshdex dev exited before the cluster was ready");
}
