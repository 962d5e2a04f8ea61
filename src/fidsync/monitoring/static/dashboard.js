// File names and error texts are untrusted, so every value enters the page as a text node.

const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 10000;
const MAX_STATUS_AGE_SECONDS = 60;
const PLOT = { left: 66, right: 396, top: 8, bottom: 128 };

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const roundValue = (value) => Number(value.toPrecision(3));
const formatCount = (count) => count?.toLocaleString("en") ?? "unknown";
const formatTime = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");
const formatDateTime = (seconds) => new Date(seconds * 1000).toLocaleString("sv");

function formatBytes(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${roundValue(bytes / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

function formatDuration(seconds) {
  if (seconds >= 172800) return `${roundValue(seconds / 86400)} d`;
  if (seconds >= 7200) return `${roundValue(seconds / 3600)} h`;
  return seconds >= 120 ? `${roundValue(seconds / 60)} min` : `${Number(seconds.toFixed(1))} s`;
}

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

function findAxisMaximum(values) {
  const maximum = Math.max(1, ...values);
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * [1, 2, 4, 6, 10].find((factor) => factor * magnitude >= maximum);
}

function renderChart(field, samples, formatValue, objective = Infinity) {
  const [first, last] = [samples[0], samples.at(-1)];
  const maximum = findAxisMaximum(samples.map((sample) => sample[field]));
  const duration = last.time - first.time || 1;
  const getX = (time) => PLOT.left + ((time - first.time) / duration) * (PLOT.right - PLOT.left);
  const getY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const createRule = (className, value) =>
    createShape("path", { class: className, d: `M${PLOT.left},${getY(value)}H${PLOT.right}` });
  const createLabel = (x, y, anchor, text) => createShape("text", { x, y, "text-anchor": anchor }, text);

  // An unknown value leaves a gap in the line.
  const segments = samples.map((sample, index) => {
    if (sample[field] === null) return "";
    const command = index > 0 && samples[index - 1][field] !== null ? "L" : "M";
    return `${command}${getX(sample.time)},${getY(sample[field])}`;
  });
  document.querySelector(`#${field} svg`).replaceChildren(
    ...[0, maximum / 2, maximum].flatMap((value) => [
      createRule("grid", value),
      createLabel(PLOT.left - 6, getY(value) + 4, "end", formatValue(value)),
    ]),
    objective <= maximum ? createRule("limit", objective) : "",
    createShape("path", { class: "series", d: segments.join("") }),
    createLabel(PLOT.left, PLOT.bottom + 17, "start", formatTime(first.time)),
    createLabel(PLOT.right, PLOT.bottom + 17, "end", formatTime(last.time)),
  );
  document.querySelector(`#${field} p`).replaceChildren(
    last[field] === null ? "unknown" : formatValue(last[field]),
    objective < Infinity ? createElement("small", `objective ${formatValue(objective)}`) : "",
  );
}

function renderTable(id, items, getCells) {
  const rows = items?.length ? items.map(getCells) : [[items ? "none" : "unknown"]];
  const createRow = (cells) => createElement("tr", ...cells.map((cell) => createElement("td", cell)));
  const oldBody = document.querySelector(`#${id} tbody`);
  const newBody = createElement("tbody", ...rows.map(createRow));
  // Replacing an unchanged table would discard the user's text selection.
  if (!oldBody.isEqualNode(newBody)) oldBody.replaceWith(newBody);
}

function renderState(state, detail) {
  document.title = `fidsync: ${state}`;
  document.body.dataset.state = state;
  document.querySelector("#state").textContent = state;
  document.querySelector("#updated").textContent = detail;
}

function createMeter(value, max) {
  return Object.assign(createElement("meter"), { max, value, low: max / 2, high: max * 0.75, optimum: 0 });
}

const formatKnown = (value, formatValue) => (value === null ? "unknown" : formatValue(value));
const formatFiles = (bytes, count) => `${formatBytes(bytes)} in ${formatCount(count)} ${count === 1 ? "file" : "files"}`;

function renderDatasets(datasets) {
  const formatPending = ({ pending_file_count: count, pending_bytes: bytes, pending_paths: paths }) =>
    count ? formatFiles(bytes, count) : count === 0 && paths.length === 0 ? "nothing" : "unknown";
  document.querySelector("#datasets").hidden = datasets.length === 0;
  // The section scrolls, so the datasets that need attention come first.
  const sorted = datasets.toSorted((first, second) => (first.state === "ok") - (second.state === "ok"));
  renderTable("datasets", sorted, (dataset) => [
    dataset.name,
    dataset.path,
    dataset.state === "ok" ? dataset.state : createElement("b", dataset.state),
    dataset.exact_age_seconds === null ? "-" : formatDuration(dataset.exact_age_seconds),
    formatDuration(dataset.max_age_seconds),
    formatPending(dataset),
    dataset.cause ?? (dataset.has_exclusions ? "exclusions apply below it" : ""),
  ]);
}

function renderSummary(status) {
  const formatTimeLeft = (seconds) => (seconds ? `, about ${formatDuration(seconds)} left` : "");
  const formatPending = (count) => formatFiles(status.pending_bytes, count) + formatTimeLeft(status.pending_seconds_left);
  const fields = {
    "Last point, complete or partial": formatKnown(status.partial_point_age_seconds, (age) => `${formatDuration(age)} old`),
    Pending: formatKnown(status.pending_file_count, (count) => (count ? formatPending(count) : "nothing")),
    "Repository, before compression": formatKnown(status.repository_bytes, formatBytes),
    "Source servers down": status.unreachable_servers.join(", ") || "none",
  };
  if (status.bottleneck) {
    const { resource, name } = status.bottleneck;
    fields.Bottleneck = name ? `${resource} (${name})` : resource;
  }
  const progress = status.sync_progress;
  if (progress) {
    const amounts = progress.estimated_bytes
      ? `${formatBytes(progress.copied_bytes)} of ${formatBytes(progress.estimated_bytes)}`
      : `${formatCount(progress.visited_inode_count)} of ${formatCount(progress.estimated_inode_count)} inodes`;
    fields[`Progress: ${progress.reason}`] = amounts + formatTimeLeft(progress.estimated_seconds_left);
  }
  document.querySelector("#summary").replaceChildren(
    ...Object.entries(fields).map(([name, text]) => createElement("div", createElement("dt", name), createElement("dd", text))),
  );
}

function renderUsage(id, usage) {
  const formatOwner = ({ name, uid }) => `owner ${name ? `${name} (UID ${uid})` : `UID ${uid}`}`;
  renderTable(id, usage && [...usage.directories, ...usage.owners], (item) => [
    item.path ?? formatOwner(item),
    Object.assign(createElement("progress"), { max: usage.byte_count, value: item.byte_count }),
    formatBytes(item.byte_count),
  ]);
}

function renderStatus(status, samples) {
  renderState(status.state, `Updated ${formatTime(samples.at(-1).time)}`);
  document.querySelector("#alerts").replaceChildren(
    ...status.alerts.map(({ name, message }) => createElement("li", createElement("b", name), `: ${message}`)),
  );
  renderSummary(status);
  renderDatasets(status.datasets);
  const usage = status.link_usage;
  renderUsage("pending", usage?.pending);
  renderUsage("sent", usage?.sent);
  document.querySelector("#sent_interval").textContent = usage && `in the last ${formatDuration(usage.sent_interval_seconds)}`;
  renderChart("point_age_seconds", samples, formatDuration, status.max_point_age_seconds);
  renderChart("records_per_second", samples, (rate) => `${compactFormat.format(rate)}/s`);
  renderChart("bytes_per_second", samples, (rate) => `${formatBytes(rate)}/s`);
  renderTable("shards", status.shards, (shard) => [
    shard.shard_index,
    createMeter(shard.log_records ?? 0, status.backlog_cap_records),
    ...[shard.log_records, shard.backlog_records, shard.flag_count].map(formatCount),
  ]);
  renderTable("nodes", status.nodes, (node) => [
    node.name,
    node.is_coordinator ? "coordinator" : node.is_leader ? "leader" : node.role,
    node.is_reachable ? (node.errors.length ? "error" : "up") : "unreachable",
    node.activity ?? "",
  ]);
  const arePointsKnown = status.recent_points.length > 0 || status.state === "initial_sync";
  renderTable("points", arePointsKnown ? status.recent_points : null, (point) => [
    point.point_id,
    formatDateTime(point.cut_time_ns / 1e9),
    formatCount(point.entry_count),
    formatCount(point.record_count),
    formatBytes(point.sent_bytes),
    point.hold_labels.join(", "),
  ]);
  renderTable("subtrees", status.flagged_subtrees, (subtree) => [
    subtree.path,
    subtree.is_recursive ? "recursive" : "one level",
    formatCount(subtree.change_count),
  ]);
}

async function refreshPage() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    const { status, status_age_seconds: ageSeconds, samples } = await response.json();
    if (ageSeconds > MAX_STATUS_AGE_SECONDS) throw new Error(`it is ${formatDuration(ageSeconds)} old`);
    renderStatus(status, samples);
  } catch (error) {
    renderState("unknown", `No current status: ${error.message}`);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
