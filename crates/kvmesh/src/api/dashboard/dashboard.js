// Labels, names and answers come from other people, so all content is inserted as text nodes.

// Below the server's timeout for a viewer, so that polling continues exactly while the page is visible.
const REFRESH_INTERVAL_MS = 3000;
const TOKEN_SOURCES = { local: "from this box", fetched: "from neighbors", computed: "computed" };
const ABSENT = "–";

let building = null;
let answerController = null;

const getElement = (id) => document.getElementById(id);
const getViewName = () => (location.hash === "#building" ? "building" : "box");

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function formatBytes(bytes) {
  if (bytes == null) return ABSENT;
  return bytes >= 1e9 ? `${(bytes / 1e9).toFixed(1)} GB` : `${(bytes / 1e6).toFixed(bytes < 1e7 ? 1 : 0)} MB`;
}

function formatDuration(seconds) {
  if (seconds == null) return ABSENT;
  if (seconds >= 7200) return `${(seconds / 3600).toFixed(1)} h`;
  return seconds >= 120 ? `${Math.round(seconds / 60)} min` : `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
}

function formatTemplateName(template) {
  return `${template.name} (version ${template.version}${template.is_staged ? ", staged" : ""})`;
}

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const children = rows.length
    ? [createRow("th", headings), ...rows.map((cells) => createRow("td", cells))]
    : [createRow("th", ["None"])];
  getElement(id).replaceChildren(createElement("tbody", "", ...children));
}

function renderTotals(id, totals) {
  const createTotal = ([label, value]) =>
    createElement("div", "total", createElement("strong", "", value), createElement("span", "muted", label));
  getElement(id).replaceChildren(...totals.map(createTotal));
}

function createProblemElements(problems) {
  return problems.map((problem) => createElement("div", "problem", problem.message));
}

async function sendRequest(path, options = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, { ...options, headers: token ? { Authorization: `Bearer ${token}` } : {} });
  getElement("key-form").hidden = response.status !== 401;
  if (response.ok) return response;
  const { error } = await response.json();
  throw new Error(error.message ?? error);
}

async function fetchJson(path) {
  return (await sendRequest(path)).json();
}

function describeSharing({ membership, report, node }) {
  if (!membership) return "Nothing. This box is not enrolled in a building.";
  if (!report.is_sharing) return "Nothing. Sharing is turned off.";
  return (
    `The state of the templates below, and of texts that your applications mark as shareable: ${formatBytes(node.shared_bytes)}. ` +
    `Everything else (${formatBytes(node.private_bytes)}) is private and never leaves this box.`
  );
}

async function refreshBox() {
  const [status, models] = await Promise.all([fetchJson("status"), fetchJson("v1/models")]);
  const { report, node } = status;
  getElement("identity").textContent = [status.membership?.label, report.model_name].filter(Boolean).join(" · ");
  getElement("box-problems").replaceChildren(...createProblemElements(status.problems));
  renderTotals("box-totals", [
    ["Prompts since start", node.prompt_count],
    ["Waiting time saved", formatDuration(node.saved_time_s)],
    ["Median time to first token", formatDuration(report.usage.median_ttft_s)],
    [`Cache, of ${formatBytes(report.cache_budget_bytes)}`, formatBytes(report.usage.cache_used_bytes)],
    ["Sent to neighbors", formatBytes(node.uploaded_bytes)],
  ]);
  getElement("sharing").textContent = describeSharing(status);
  renderTable("box-templates", ["Template", "Shared by", "Cached here"], [
    ...node.published_templates.map((template) => [
      formatTemplateName(template),
      "The operator",
      `${template.saved_token_count} of ${template.token_count} tokens`,
    ]),
    ...status.shared_texts.map((name) => [name, "You", ABSENT]),
  ]);
  renderTable("neighbors", ["Flat", "Reachable", "Link rate", "Same model"], status.neighbors.map((neighbor) => [
    neighbor.label,
    neighbor.is_reachable ? "Yes" : "No",
    `${((neighbor.bytes_per_s * 8) / 1e6).toFixed(1)} Mbps`,
    neighbor.has_same_fingerprint ? "Yes" : "No",
  ]));
  const select = getElement("model");
  const names = models.data.map((model) => model.id);
  if (names.join() !== [...select.options].map((option) => option.value).join()) {
    select.replaceChildren(...names.map((name) => new Option(name, name, false, name === select.value)));
  }
}

async function refreshBuilding() {
  building = await fetchJson("admin/building");
  const { boxes } = building;
  const sumUsage = (field) => boxes.reduce((sum, box) => sum + (box.report?.usage?.[field] ?? 0), 0);
  const usageTotals = [
    ["Prompts", sumUsage("prompt_count")],
    ["Waiting time saved", formatDuration(sumUsage("saved_time_s"))],
    ["Airtime: data sent", formatBytes(sumUsage("sent_bytes"))],
  ];
  renderTotals("building-totals", [
    ["Boxes", boxes.length],
    ["With problems", boxes.filter((box) => box.problems.length).length],
    ...(building.includes_usage ? usageTotals : []),
  ]);
  getElement("building-note").textContent = [
    building.pending_count ? `Waiting for ${building.pending_count} of ${boxes.length} boxes.` : "Every box has been polled.",
    building.includes_usage ? "Totals count from each box's last start." : "Usage figures need the operator's key.",
  ].join(" ");
  renderBoxes();
  renderTable("adoption", ["Template", "Boxes with the text", "Boxes with its state"], building.templates.map((template) => [
    formatTemplateName(template),
    `${template.received_count} of ${boxes.length}`,
    `${template.cached_count} of ${boxes.length}`,
  ]));
  renderTable("releases", ["Release", "Boxes"], Object.entries(building.releases));
}

function renderBoxes() {
  const filter = getElement("filter").value.toLowerCase();
  const usageHeadings = ["TTFT, p50 / p95", "Time saved", "Data sent"];
  const headings = ["Flat", "Health", "Last seen", "Version", "Model", "Free flash", ...usageHeadings];
  const columnCount = headings.length - (building.includes_usage ? 0 : usageHeadings.length);
  const createCells = ({ label, problems, is_pending, last_seen_s, report }) => [
    label,
    problems.length ? createElement("div", "", ...createProblemElements(problems)) : is_pending ? "Polling…" : "OK",
    last_seen_s == null ? ABSENT : `${formatDuration(last_seen_s)} ago`,
    report?.version ?? ABSENT,
    report?.model_name ?? ABSENT,
    formatBytes(report?.flash_free_bytes),
    `${formatDuration(report?.usage?.median_ttft_s)} / ${formatDuration(report?.usage?.p95_ttft_s)}`,
    formatDuration(report?.usage?.saved_time_s),
    formatBytes(report?.usage?.sent_bytes),
  ];
  const boxes = building.boxes.filter((box) => box.label.toLowerCase().includes(filter));
  renderTable("boxes", headings.slice(0, columnCount), boxes.map((box) => createCells(box).slice(0, columnCount)));
}

async function refreshView() {
  if (document.hidden) return;
  const viewName = getViewName();
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = String(link.hash === `#${viewName}`);
  const error = await (viewName === "box" ? refreshBox() : refreshBuilding()).catch((cause) => cause);
  if (viewName !== getViewName()) return;
  getElement("error").hidden = !error;
  getElement("error").textContent = error instanceof TypeError ? "The box does not answer." : (error?.message ?? "");
  for (const name of ["box", "building"]) getElement(`${name}-view`).hidden = name !== viewName || Boolean(error);
}

async function* readJsonLines(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let buffer = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (buffer + chunk.value).split("\n");
    buffer = lines.pop();
    yield* lines.map((line) => JSON.parse(line));
  }
}

function createSourceElements(finalLine) {
  const bar = createElement("div", "bar");
  const legend = createElement("div", "legend muted");
  for (const [source, label] of Object.entries(TOKEN_SOURCES)) {
    const tokenCount = finalLine.kvmesh[`${source}_tokens`];
    bar.appendChild(createElement("span", source)).style.flexGrow = tokenCount;
    legend.append(createElement("span", "", createElement("span", `swatch ${source}`), `${tokenCount} tokens ${label}`));
  }
  legend.append(createElement("span", "", `Answer began after ${formatDuration(finalLine.prompt_eval_duration / 1e9)}`));
  return [bar, legend];
}

function setAnswerController(controller) {
  answerController = controller;
  getElement("ask-button").hidden = Boolean(controller);
  getElement("stop-button").hidden = !controller;
}

async function askQuestion(event) {
  event.preventDefault();
  if (answerController) return;
  const content = getElement("prompt").value;
  const text = createElement("p", "answer-text", "…");
  const answer = createElement("div", "answer", createElement("strong", "", content), text);
  getElement("answers").prepend(answer);
  getElement("prompt").value = "";
  setAnswerController(new AbortController());
  try {
    const body = JSON.stringify({ model: getElement("model").value, messages: [{ role: "user", content }] });
    const response = await sendRequest("api/chat", { method: "POST", body, signal: answerController.signal });
    let answerText = "";
    for await (const line of readJsonLines(response)) {
      if (line.error) throw new Error(line.error);
      answerText += line.message.content;
      if (answerText || line.done) text.textContent = answerText;
      if (line.done) answer.append(...createSourceElements(line));
    }
  } catch (error) {
    answer.append(createElement("div", "problem", error.name === "AbortError" ? "Stopped." : error.message));
  }
  setAnswerController(null);
  refreshView();
}

// `kvmesh dashboard` prints a link with a token in the fragment, which browsers do not send.
function handleLocationChange() {
  const [view, token] = location.hash.split("&token=");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", view);
  }
  refreshView();
}

getElement("ask-form").addEventListener("submit", askQuestion);
getElement("stop-button").addEventListener("click", () => answerController?.abort());
getElement("filter").addEventListener("input", renderBoxes);
getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("key").value.trim());
  refreshView();
});
addEventListener("hashchange", handleLocationChange);
document.addEventListener("visibilitychange", refreshView);
setInterval(refreshView, REFRESH_INTERVAL_MS);
handleLocationChange();
