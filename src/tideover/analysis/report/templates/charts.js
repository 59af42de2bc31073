// Draws the data of charts.py for the selected time range. The number of elements depends on the
// window's width and not on the job's size. Text enters the document through `textContent` only.
"use strict";

const NODES_PER_PAGE = 32;
const ROW_HEIGHT = 16;
const AXIS_HEIGHT = 20;
const BIN_WIDTH = 3;
const MIN_RANGE_SECONDS = 0.1;
const TICK_SECONDS = [0.1, 0.2, 0.5, 1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 43200];

const getElement = (id) => document.getElementById(id);
const data = JSON.parse(getElement("chart-data").textContent);
const nodes = data.nodes.map(([id, domain, start, end, isLost, active, notices, takeovers]) => (
  { id, domain, start, end, active, notices, takeovers, losses: isLost ? [[end]] : [] }
));
// Each event is an array that starts with its time.
const eventRows = [
  ["Commits", "commit", data.commits],
  ["Store commits", "store", data.storeCommits],
  ["Notices", "notice", nodes.flatMap((node) => node.notices)],
  ["Takeovers", "takeover", nodes.flatMap((node) => node.takeovers)],
  ["Sudden losses", "loss", nodes.flatMap((node) => node.losses)],
  ["Rollbacks", "rollback", data.rollbacks],
];
const view = { start: 0, end: data.duration, pageIndex: 0, left: 0, width: 0 };

const getX = (time) => view.left + ((time - view.start) / (view.end - view.start)) * view.width;
const getTime = (x) => view.start + ((x - view.left) / view.width) * (view.end - view.start);
const isVisible = (start, end = start) => end >= view.start && start <= view.end;
const formatNumber = (value) => value.toLocaleString("en-US");
const formatTime = (time, from = 0, to = 19) => (
  new Date(Math.round((data.origin + time) * 1000)).toISOString().replace("T", " ").slice(from, to)
);

function addElement(parent, name, attributes, tooltip) {
  const element = parent.appendChild(document.createElementNS(parent.namespaceURI, name));
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  if (tooltip) addElement(element, "title", {}).textContent = tooltip;
  return element;
}

// Keeps the end of a long `text`, where node ids differ.
function addLabel(svg, y, text) {
  const label = addElement(svg, "text", { x: view.left - 8, y: y + 4, "text-anchor": "end" });
  label.textContent = text;
  const characters = [...text].slice(-40);
  while (characters.length && label.getComputedTextLength() > view.left - 8) {
    characters.shift();
    label.textContent = "…" + characters.join("");
  }
  addElement(label, "title", {}).textContent = text;
}

function addInterval(svg, style, [start, end = start], y, height, minWidth, tooltip) {
  if (!isVisible(start, end)) return null;
  const x = getX(Math.max(start, view.start));
  const width = Math.max(minWidth, getX(Math.min(end, view.end)) - x);
  return addElement(svg, "rect", { class: style, x, y, width, height }, tooltip);
}

// Clears a chart, and draws its bands and its time axis.
function resetChart(id, height, hasTickLabels) {
  const svg = getElement(id);
  svg.replaceChildren();
  svg.setAttribute("height", height + (hasTickLabels ? AXIS_HEIGHT : 0));
  for (const [style, intervals] of Object.entries(data.bands)) {
    for (const interval of intervals) {
      if (getX(interval[1]) - getX(interval[0]) > 0.5) addInterval(svg, style, interval, 0, height, 0);
    }
  }
  const minSpacing = ((view.end - view.start) * 85) / view.width;
  const spacing = TICK_SECONDS.find((seconds) => seconds >= minSpacing) ?? Math.ceil(minSpacing / 86400) * 86400;
  const slice = spacing < 1 ? [11, 21] : spacing < 60 ? [11, 19] : spacing < 86400 ? [5, 16] : [0, 10];
  const first = Math.ceil((data.origin + view.start) / spacing) * spacing - data.origin;
  for (let time = first; time <= view.end; time += spacing) {
    addInterval(svg, "grid", [time], 0, height, 1);
    if (!hasTickLabels || getX(time) > view.left + view.width - 25) continue;
    const attributes = { x: getX(time), y: height + 14, "text-anchor": "middle" };
    addElement(svg, "text", attributes).textContent = formatTime(time, ...slice);
  }
  return svg;
}

// Returns the visible part of a line whose points are sorted by time.
function clipLine(points) {
  const interpolate = (time) => {
    const index = points.findIndex((point) => point[0] >= time);
    if (index <= 0) return [time, points.at(index)[1]];
    const [[time0, step0], [time1, step1]] = points.slice(index - 1, index + 1);
    return [time, step0 + ((step1 - step0) * (time - time0)) / (time1 - time0)];
  };
  return [interpolate(view.start), ...points.filter(([time]) => isVisible(time)), interpolate(view.end)];
}

// A recovery that restores an older step has revoked the commits above it.
function createCommitLine(commits) {
  const resets = data.progress.filter(([, step], index) => step < data.progress[index - 1]?.[1]);
  const changes = [...commits, ...resets.map((point) => [...point, true])].sort((a, b) => a[0] - b[0]);
  const line = [[0, 0]];
  for (const [time, step, isReset] of changes) {
    const previous = line.at(-1)[1];
    line.push([time, previous], [time, (isReset ? Math.min : Math.max)(previous, step)]);
  }
  return line;
}

function drawProgress() {
  const height = 220;
  const svg = resetChart("progress", height, true);
  const lines = {
    store: clipLine(createCommitLine(data.storeCommits)),
    commit: clipLine(createCommitLine(data.commits)),
    step: clipLine(data.progress),
  };
  const steps = [...lines.commit, ...lines.step].map(([, step]) => step);
  const low = steps.reduce((a, b) => Math.min(a, b));
  const high = steps.reduce((a, b) => Math.max(a, b), low + 1);
  const getY = (step) => height - 6 - ((step - low) / (high - low)) * (height - 14);
  const magnitude = 10 ** Math.max(0, Math.floor(Math.log10((high - low) / 5)));
  const spacing = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude * 5 >= high - low);
  for (let step = Math.ceil(low / spacing) * spacing; step <= high; step += spacing) {
    addInterval(svg, "grid", [view.start, view.end], getY(step), 1, 0);
    addLabel(svg, getY(step), formatNumber(step));
  }
  // The nested element clips the store's line, which can lie far below the others.
  const plot = addElement(svg, "svg", { height });
  for (const [style, line] of Object.entries(lines)) {
    const points = line.map(([time, step]) => `${getX(time).toFixed(1)},${getY(step).toFixed(1)}`);
    addElement(plot, "polyline", { class: style, points: [...new Set(points)].join(" ") });
  }
}

// Draws a histogram per kind of event. Sparse events appear as single marks.
function drawEvents() {
  const svg = resetChart("events", eventRows.length * ROW_HEIGHT, false);
  eventRows.forEach(([name, style, events], rowIndex) => {
    const bottom = (rowIndex + 1) * ROW_HEIGHT - 2;
    const bins = new Map();
    for (const [time] of events.filter(([time]) => isVisible(time))) {
      const binIndex = Math.floor(getX(time) / BIN_WIDTH);
      const bin = bins.get(binIndex) ?? { time, count: 0 };
      bins.set(binIndex, { time: Math.min(time, bin.time), count: bin.count + 1 });
    }
    const maxCount = Math.max(...[...bins.values()].map((bin) => bin.count));
    for (const { time, count } of bins.values()) {
      const height = Math.max(3, ((ROW_HEIGHT - 4) * count) / maxCount);
      const tooltip = `${name}: ${count} from ${formatTime(time)}`;
      addInterval(svg, style, [time], bottom - height, height, BIN_WIDTH, tooltip);
    }
    addLabel(svg, bottom - 6, name);
  });
}

function selectNodes() {
  const text = getElement("node-filter").value.trim().toLowerCase();
  const isChangedOnly = getElement("changed-only").checked;
  const visibleTakeovers = nodes.flatMap((node) => node.takeovers).filter(([time]) => isVisible(time));
  const targetIds = new Set(visibleTakeovers.map(([, targetId]) => targetId));
  const hasEvent = (node) => (
    targetIds.has(node.id)
    || node.notices.some(([start, end]) => isVisible(start, end))
    || [...node.takeovers, ...node.losses].some(([time]) => isVisible(time))
  );
  return nodes.filter((node) => (
    isVisible(node.start, node.end)
    && (!isChangedOnly || hasEvent(node))
    && [node.id, node.domain].some((name) => name.toLowerCase().includes(text))
  ));
}

function drawTimeline() {
  const selected = selectNodes();
  const offset = view.pageIndex * NODES_PER_PAGE;
  const rows = selected.slice(offset, offset + NODES_PER_PAGE);
  getElement("node-range").textContent = rows.length
    ? `${formatNumber(offset + 1)} to ${formatNumber(offset + rows.length)} of ${formatNumber(selected.length)}`
    : "No node matches";
  getElement("previous-page").disabled = offset === 0;
  getElement("next-page").disabled = offset + rows.length >= selected.length;
  const svg = resetChart("timeline", rows.length * ROW_HEIGHT, true);
  const centers = new Map(rows.map((node, index) => [node.id, (index + 0.5) * ROW_HEIGHT]));
  for (const node of rows) {
    const y = centers.get(node.id);
    const addBar = (style, interval, text) => {
      const tooltip = `${node.id} (${node.domain})\n${text}\n${interval.map((time) => formatTime(time)).join(" to ")}`;
      const height = interval.length === 1 ? 14 : 10;
      return addInterval(svg, style, interval, y - height / 2, height, 3, tooltip);
    };
    addLabel(svg, y, node.id);
    addBar("idle", [node.start, node.end], "Lifetime");
    for (const interval of node.active) addBar("active", interval, "Runs ranks");
    for (const interval of node.notices) {
      // A short notice would be hidden by the mark of its takeover.
      const bar = addBar("notice", interval, "Notice");
      if (getX(interval[1]) - getX(interval[0]) < 4) bar?.setAttribute("transform", "translate(-3)");
    }
    for (const loss of node.losses) addBar("loss", loss, "Sudden loss");
    for (const [time, targetId, method] of node.takeovers) {
      addBar("takeover", [time], `Takeover by ${targetId} (${method})`);
      if (!centers.has(targetId) || !isVisible(time)) continue;
      addElement(svg, "line", { class: "link", x1: getX(time), x2: getX(time), y1: y, y2: centers.get(targetId) });
    }
  }
}

function drawCharts() {
  const width = getElement("progress").getBoundingClientRect().width;
  view.left = width < 700 ? 92 : 130;
  view.width = Math.max(1, width - view.left - 6);
  getElement("zoom-out").disabled = getElement("zoom-reset").disabled = view.start <= 0 && view.end >= data.duration;
  drawProgress();
  drawEvents();
  drawTimeline();
}

// Shows the range from `start` to `end`, extended at each end by `margin` times its length.
function setRange(start, end, margin = 0) {
  const length = Math.max(end - start, MIN_RANGE_SECONDS);
  view.start = Math.max(0, Math.min(start - margin * length, data.duration - MIN_RANGE_SECONDS));
  view.end = Math.min(data.duration, Math.max(start + (1 + margin) * length, MIN_RANGE_SECONDS));
  view.pageIndex = 0;
  drawCharts();
}

function showPage(pageIndex) {
  view.pageIndex = pageIndex;
  drawTimeline();
}

function startSelection(downEvent) {
  if (downEvent.button !== 0) return;
  const svg = downEvent.currentTarget;
  const getBounds = (event) => (
    [downEvent, event].map((item) => item.clientX - svg.getBoundingClientRect().left).sort((a, b) => a - b)
  );
  const selection = addElement(svg, "rect", { class: "selection", height: "100%" });
  svg.setPointerCapture(downEvent.pointerId);
  svg.onpointermove = (event) => {
    const [left, right] = getBounds(event);
    selection.setAttribute("x", left);
    selection.setAttribute("width", right - left);
  };
  svg.onpointerup = svg.onpointercancel = (event) => {
    svg.onpointermove = svg.onpointerup = svg.onpointercancel = null;
    selection.remove();
    const [left, right] = getBounds(event);
    if (event.type === "pointerup" && right - left > 3) setRange(getTime(left), getTime(right));
  };
}

for (const svg of document.querySelectorAll("body > svg")) svg.onpointerdown = startSelection;
for (const link of document.querySelectorAll("a[data-start]")) {
  link.onclick = () => setRange(link.dataset.start - data.origin, link.dataset.end - data.origin, 2);
}
getElement("zoom-out").onclick = () => setRange(view.start, view.end, 1);
getElement("zoom-reset").onclick = () => setRange(0, data.duration);
getElement("previous-page").onclick = () => showPage(view.pageIndex - 1);
getElement("next-page").onclick = () => showPage(view.pageIndex + 1);
getElement("node-filter").oninput = getElement("changed-only").oninput = () => showPage(0);
getElement("changed-only").checked = nodes.length > NODES_PER_PAGE && nodes.some((node) => node.notices.length || node.losses.length);
window.onresize = drawCharts;
drawCharts();
