// The rows of the node, recovery, index and shard tables, and the list of problems.

import { createElement, formatBytes, formatCount, formatInteger, formatOptional, formatSeconds } from "./format.js";
import { Interval, READ_CLASSES, sumValues } from "./statistics.js";

const TIERS = ["memtable", "run", "base"];
const HEALTH_STATES = ["red", "yellow", "green"];
const RECOVERY_STAGES = { files: "fetching files", load: "loading files", log: "applying the log" };
const MAX_LISTED_INDEX_COUNT = 8;
const MAX_SHARD_PROBLEM_COUNT = 5;

const MAX_STORE_SILENCE_SECONDS = 5;

const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** Red shards come first. The order is otherwise unchanged. */
const sortByHealth = (shards) => HEALTH_STATES.flatMap((health) => shards.filter((shard) => shard.health === health));

function renderState(state, reason) {
  const badge = createElement("span", { class: `badge ${state}` }, state.replace("_", " "));
  return createElement("div", {}, badge, reason ? createElement("small", {}, reason) : "");
}

function renderRow(labels, numbers) {
  const labelCells = labels.map((label) => createElement("td", {}, createElement("div", {}, formatOptional(label))));
  const numberCells = numbers.map((number) => createElement("td", { class: "number" }, formatOptional(number)));
  return createElement("tr", {}, ...labelCells, ...numberCells);
}

/** Adds what the opened node observes to the coordinator's view, if there is one. */
function getNodeState({ cluster, nodeId, nodes }, name) {
  const status = cluster?.node_states[name];
  if (status?.reason) return status;
  if (!nodeId) return { state: "unknown" };
  if (!nodes[name]) return { ...status, state: "silent", reason: `it does not answer ${nodeId}` };
  const storeSilenceSeconds = Math.round(nodes[name].gauges.store_wait_seconds);
  if (storeSilenceSeconds > MAX_STORE_SILENCE_SECONDS) {
    return { ...status, state: "store_unreachable", reason: `the object store has not answered it for ${storeSilenceSeconds} s` };
  }
  return status ?? { state: "running" };
}

/** Returns every known node's name, state and reason, with the nodes that have a reason first. */
export function listNodes(poll) {
  const names = Object.keys({ ...poll.nodes, ...poll.cluster?.node_states }).sort(compareNames);
  const nodes = names.map((name) => ({ name, ...getNodeState(poll, name) }));
  return [...nodes.filter(({ reason }) => reason), ...nodes.filter(({ reason }) => !reason)];
}

export function listProblems(poll) {
  const { coordinator, reason, shards = [] } = poll.cluster ?? {};
  const problems = [];
  if (reason && coordinator) problems.push(`Cluster (${poll.cluster.health}): ${reason}.`);
  else if (reason) problems.push(`No coordinator: ${reason}. Writes and fresh reads through this node fail.`);
  const formatOthers = (others) => (others.length > 0 ? ` and ${others.length} more` : "");
  const affectedNodes = listNodes(poll).filter((node) => node.reason && node.state !== "stopped");
  for (const [state, [first, ...others]] of Map.groupBy(affectedNodes, (node) => node.state)) {
    problems.push(`${first.name}${formatOthers(others)} (${state.replace("_", " ")}): ${first.reason}.`);
  }
  const affectedShards = ["red", "yellow"].flatMap((health) => shards.filter((shard) => shard.reason && shard.health === health));
  const groups = [...Map.groupBy(affectedShards, (shard) => shard.reason).values()];
  for (const [first, ...others] of groups.slice(0, MAX_SHARD_PROBLEM_COUNT)) {
    const subject = `Shard ${first.shard} of ${first.index}${formatOthers(others)}`;
    problems.push(`${subject} (${first.health}): ${first.reason}.`);
  }
  if (groups.length > MAX_SHARD_PROBLEM_COUNT) problems.push("The shard table has further reasons.");
  return problems;
}

function describeWork({ gauges }, recoveryCount) {
  const counts = {
    recoveries: recoveryCount,
    flushes: gauges.running_flushes,
    merges: gauges.running_merges,
    exports: gauges.open_exports,
    "long queries": gauges.pending_queries,
  };
  const running = Object.entries(counts).filter(([, count]) => count > 0);
  return running.map(([name, count]) => `${name}: ${count}`).join(", ") || "none";
}

function describeFormerShards(formerShards) {
  const indexes = Object.entries(formerShards).map(([index, shards]) => `${index} ${shards.join(", ")}`);
  const omittedCount = indexes.splice(MAX_LISTED_INDEX_COUNT).length;
  const text = `had shards: ${indexes.join("; ")}${omittedCount > 0 ? `, and of ${omittedCount} more indexes` : ""}`;
  return createElement("small", {}, text);
}

export function renderNodes(poll) {
  const shards = poll.cluster?.coordinator ? poll.cluster.shards : null;
  const countShards = (isCounted) => shards?.filter(isCounted).length;
  return listNodes(poll).map(({ name, state, reason, zone, free_cache_bytes: freeCacheBytes, former_shards: formerShards }) => {
    const statistics = poll.nodes[name];
    const interval = Interval.fromPolls(poll.previousNodes, poll.nodes, [name]);
    const recoveryCount = countShards((shard) => shard.recovering_standbys.includes(name));
    const label = name === poll.cluster?.coordinator ? `${name} (coordinator)` : name;
    const work = statistics ? describeWork(statistics, recoveryCount) : formerShards && describeFormerShards(formerShards);
    return renderRow(
      [label, renderState(state, reason), zone, work],
      [
        countShards((shard) => shard.owner === name),
        countShards((shard) => shard.standbys.includes(name)),
        formatOptional(interval?.getWriteRate(), formatCount),
        formatOptional(interval?.getRequestRate(READ_CLASSES), formatCount),
        formatOptional(interval?.getLatencySeconds(["write"], 0.99), formatSeconds),
        formatOptional(interval?.getLatencySeconds(READ_CLASSES, 0.99), formatSeconds),
        interval?.getBusyCores().toFixed(2),
        formatOptional(statistics?.anonymous_bytes, formatBytes),
        formatOptional(freeCacheBytes, formatBytes),
      ],
    );
  });
}

export function renderRecoveries({ cluster }) {
  return sortByHealth(cluster?.shards ?? []).flatMap(({ index, shard, recoveries }) =>
    recoveries.map(({ node, stage, done_bytes: doneBytes, total_bytes: totalBytes, elapsed_seconds: elapsedSeconds, remaining_seconds: remainingSeconds }) => {
      const progress = createElement("progress", { value: doneBytes, max: Math.max(totalBytes, 1), "aria-label": "Bytes done" });
      return renderRow(
        [index, shard, node, RECOVERY_STAGES[stage], progress],
        [formatBytes(doneBytes), formatBytes(totalBytes), formatSeconds(elapsedSeconds), formatOptional(remainingSeconds, formatSeconds)],
      );
    }),
  );
}

const hideUnknownSizes = (shards, sizes) => (shards.some((shard) => shard.has_unknown_sizes) ? sizes.fill(null) : sizes);

const isClosed = (cluster, index) => cluster.closed_indexes.includes(index);

/** A closed index keeps its replicas, so a fault of theirs takes precedence. */
const renderHealth = (cluster, index, health, reason) => renderState(health === "green" && isClosed(cluster, index) ? "closed" : health, reason);

/** Only a coordinator knows the numbers, and whether there are no indexes. */
function renderCatalogRows(cluster, rows) {
  const hasCoordinator = Boolean(cluster?.coordinator);
  if (rows.length > 0) return rows.map(({ labels, numbers }) => renderRow(labels, hasCoordinator ? numbers : numbers.fill(null)));
  const text = hasCoordinator ? "No indexes yet." : "Not available.";
  return [createElement("tr", {}, createElement("td", { colspan: 11 }, text))];
}

export function renderIndexes({ cluster }) {
  const indexes = Map.groupBy(cluster?.shards ?? [], (shard) => shard.index);
  const rows = [...indexes.keys()].sort(compareNames).map((name) => {
    const shards = indexes.get(name);
    const health = HEALTH_STATES.find((health) => shards.some((shard) => shard.health === health));
    const reason = shards.find((shard) => shard.health === health).reason;
    const servingShards = isClosed(cluster, name) ? [] : shards;
    const replicaCount = sumValues(servingShards.map((shard) => shard.standbys.length + (shard.health === "red" ? 0 : 1)));
    const sizes = [
      formatInteger(sumValues(shards.map((shard) => shard.row_count))),
      formatBytes(sumValues(shards.flatMap((shard) => TIERS.map((tier) => shard[`${tier}_bytes`])))),
      formatSeconds(Math.max(...shards.map((shard) => shard.merge_lag_seconds))),
    ];
    return { health, labels: [name, renderHealth(cluster, name, health, reason)], numbers: [shards.length, replicaCount, ...hideUnknownSizes(shards, sizes)] };
  });
  return renderCatalogRows(cluster, sortByHealth(rows));
}

export function renderHistories({ histories }) {
  return histories.map((history) => renderRow([history.index, history.earliest_time, history.deletion_time], [formatBytes(history.retained_bytes)]));
}

export function renderShards({ cluster }) {
  const rows = sortByHealth(cluster?.shards ?? []).map((shard) => {
    const standbys = [...shard.standbys, ...shard.recovering_standbys.map((node) => `${node} (recovering)`)];
    const tiers = TIERS.map((tier) => `${formatCount(shard[`${tier}_entries`])} · ${formatBytes(shard[`${tier}_bytes`])}`);
    return {
      labels: [shard.index, shard.shard, renderHealth(cluster, shard.index, shard.health, shard.reason), shard.owner, standbys.join(", ") || null],
      numbers: [shard.epoch, ...hideUnknownSizes([shard], [formatInteger(shard.row_count), ...tiers, formatSeconds(shard.merge_lag_seconds)])],
    };
  });
  return renderCatalogRows(cluster, rows);
}
