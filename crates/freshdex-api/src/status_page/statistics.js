// Turns the nodes' counters into rates and latencies.

export const READ_CLASSES = ["get", "filter", "keyword", "vector", "exact_vector", "multi_search"];

/** Over a longer interval, as in a hidden tab, a mean would not describe the present. */
export const MAX_INTERVAL_SECONDS = 5;

export const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** The change of one or more nodes' statistics between two polls. */
export class Interval {
  constructor(changes) {
    this.changes = changes;
  }

  /** Returns the interval of the nodes in `names` that answered both polls without a restart, or null if none did. */
  static fromPolls(previousNodes, currentNodes, names) {
    const changes = names.map((name) => {
      const previous = previousNodes[name];
      const current = currentNodes[name];
      // A node's own clock keeps a delayed answer from distorting its rates.
      return { previous, current, seconds: previous && current ? current.uptime_seconds - previous.uptime_seconds : 0 };
    });
    const validChanges = changes.filter(({ seconds }) => seconds > 0 && seconds <= MAX_INTERVAL_SECONDS);
    return validChanges.length > 0 ? new Interval(validChanges) : null;
  }

  getRate(getCounter) {
    const getNodeRate = ({ previous, current, seconds }) => Math.max(0, getCounter(current) - getCounter(previous)) / seconds;
    return sumValues(this.changes.map(getNodeRate));
  }

  getCounterRate(name) {
    return this.getRate(({ counters }) => counters[name]);
  }

  getWriteRate() {
    return this.getRate(({ counters }) => counters.operations - (counters.failed_operations ?? 0));
  }

  getBusyCores() {
    return this.getRate((statistics) => statistics.process_cpu_seconds);
  }

  getFailureRate(reason) {
    return this.getRate(({ requests }) => sumValues(Object.values(requests).map(({ failures }) => failures[reason])));
  }

  getRequestRate(classes) {
    return this.getRate(({ requests }) => sumValues(classes.flatMap((name) => requests[name].latency_counts)));
  }

  /** Interpolates within a bucket of the nodes' merged histograms. Returns null without requests. */
  getLatencySeconds(classes, quantile) {
    const bounds = [0, ...this.changes[0].current.latency_bounds_micros];
    const getBucketRate = (index) => this.getRate(({ requests }) => sumValues(classes.map((name) => requests[name].latency_counts[index])));
    const rates = bounds.map((_, index) => getBucketRate(index));
    let remaining = sumValues(rates) * quantile;
    for (const [index, rate] of rates.entries()) {
      if (rate > 0 && remaining <= rate) {
        const bucketWidth = (bounds[index + 1] ?? bounds[index]) - bounds[index];
        return (bounds[index] + (bucketWidth * remaining) / rate) / 1e6;
      }
      remaining -= rate;
    }
    return null;
  }
}
