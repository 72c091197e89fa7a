// The operator's view of the building. The box filters and counts, so a refresh is small at any size.

import {
  ABSENT, createElement, createMessage, fetchJson, formatAge, formatBytes, formatDuration, formatTemplateName,
  getElement, renderChildren, renderTable, renderTotals,
} from "./page.js";

const PAGE_ROW_COUNT = 20;

let rowLimit = PAGE_ROW_COUNT;
let templateLimit = PAGE_ROW_COUNT;
// The query parameter and the title of the chosen problem, release or template.
let selection = null;
let latestRequestNumber = 0;

function createSelectButton(parameter, value, title, label = "Show boxes") {
  const button = createElement("button", "link", label);
  button.addEventListener("click", () => {
    getElement("filter").value = "";
    changeSelection({ query: { [parameter]: value }, title });
    getElement("boxes-section").scrollIntoView();
  });
  return button;
}

function createProgress(count, boxCount) {
  const bar = Object.assign(createElement("progress"), { max: boxCount, value: count });
  return createElement("span", "", bar, createElement("span", "count", `${count} of ${boxCount}`));
}

function createProblemGroup({ code, title, remedy, box_count, labels }) {
  const remainder = box_count > labels.length ? ` and ${box_count - labels.length} more` : "";
  return createElement(
    "div",
    "notice",
    createElement("strong", "problem", `${title}: ${box_count} ${box_count === 1 ? "box" : "boxes"}`),
    createSelectButton("problem", code, title),
    createElement("div", "", labels.join(", ") + remainder),
    createMessage("muted", remedy),
  );
}

function renderSummary({ totals, includes_usage, pending_count, problem_groups, warnings }) {
  const usageTotals = [
    ["Wait: p50", formatDuration(totals.waits?.p50_s)],
    ["Wait: p99", formatDuration(totals.waits?.p99_s)],
    ["Prompts answered", totals.prompt_count],
    ["Waiting time saved", formatDuration(totals.saved_time_s)],
    ["Airtime: data sent", formatBytes(totals.sent_bytes)],
  ];
  renderTotals("building-totals", [
    ["Boxes", totals.box_count],
    ["With problems", totals.problem_box_count],
    ...(includes_usage ? usageTotals : []),
  ]);
  const progress = pending_count
    ? ["Checking the boxes: ", createProgress(totals.box_count - pending_count, totals.box_count), "."]
    : ["Every box has been checked."];
  const usageNote = includes_usage
    ? ` Totals cover ${totals.usage_box_count} boxes, each since its last start.`
    : " Usage figures need the operator's key.";
  const isUsageMissing = includes_usage && !pending_count && totals.missing_usage_box_count > 0;
  const missingNote = isUsageMissing ? " For boxes that have restarted or been upgraded, create a new link." : "";
  getElement("building-note").replaceChildren(...progress, usageNote, missingNote);
  const notices = [...problem_groups.map(createProblemGroup), ...warnings.map((text) => createMessage("notice", text))];
  const placeholder = createMessage("muted", pending_count ? "Nothing so far." : "Nothing.");
  renderChildren("notices", notices.length ? notices : [placeholder]);
}

function createRollout({ kind, version, target, summary, done_count, box_count, phases }) {
  const groups = phases.filter(({ phase }) => phase !== "done").map(({ description, is_failure, box_count, labels }) => {
    const remainder = box_count > labels.length ? ` and ${box_count - labels.length} more` : "";
    return createElement("div", is_failure ? "problem" : "muted", `${description}: ${box_count} (${labels.join(", ")}${remainder})`);
  });
  const title = createElement("strong", "", `${kind} ${version}: ${target}`);
  return createElement("div", "notice", title, createElement("div", "", createProgress(done_count, box_count)), createMessage("", summary), ...groups);
}

function renderRollouts({ rollouts }) {
  getElement("rollouts-section").hidden = !rollouts.length;
  renderChildren("rollouts", rollouts.map(createRollout));
}

function formatWaits(waits) {
  return waits ? `${formatDuration(waits.p50_s)} / ${formatDuration(waits.p99_s)}` : ABSENT;
}

function renderSlowestBoxes({ totals, includes_usage, slowest_boxes }) {
  getElement("slowest-section").hidden = !includes_usage;
  renderTable("slowest", ["Flat", "Wait: p50 / p99", "Cause of the slow wait"], slowest_boxes.map(({ label, waits }) => [
    label,
    formatWaits(waits),
    waits.description,
  ]));
  getElement("wait-note").textContent = totals.waits
    ? `The building's percentiles cover the latest ${totals.waits.prompt_count} prompts of ${totals.wait_box_count} boxes (${totals.waits.abandoned_count} abandoned).`
    : "";
}

function createLackButton(template) {
  const title = `not known to have computed ${formatTemplateName(template)}`;
  return createSelectButton(template.is_staged ? "lacks_staged" : "lacks", template.name, title, "Show the others");
}

const formatUnknownCount = (count) => (count ? `, ${count} unknown` : "");

function renderProgress({ totals, templates, template_count, releases }) {
  renderTable("adoption", ["Template", "Boxes with the text", "Boxes that have computed it"], templates.map((template) => [
    formatTemplateName(template),
    createElement("span", "", createProgress(template.received_count, totals.box_count), formatUnknownCount(template.unknown_count)),
    createElement("span", "", createProgress(template.cached_count, totals.box_count), formatUnknownCount(template.unknown_cached_count), template.cached_count < totals.box_count ? createLackButton(template) : ""),
  ]));
  getElement("more-templates-button").hidden = templates.length === template_count;
  getElement("more-templates-button").textContent = `Show more of the ${template_count} texts`;
  renderTable("releases", ["Version, model and fingerprint", "Boxes", ""], Object.entries(releases).map(([release, count]) => [
    release,
    createProgress(count, totals.box_count),
    createSelectButton("release", release, release),
  ]));
}

function describeHealth({ problems, is_pending, report }) {
  if (!problems.length) return is_pending ? "Checking…" : report?.is_sharing ? "OK" : "OK, sharing off";
  return createElement("div", "", ...problems.map((problem) => createElement("div", "problem", problem.summary)));
}

function renderBoxes({ boxes, template_count, includes_usage, matching_count }) {
  const mainColumns = {
    Flat: (box) => box.label,
    ...(includes_usage ? { "Wait: p50 / p99": (box) => formatWaits(box.waits) } : {}),
    Health: describeHealth,
    "Last seen": (box) => (box.last_seen_s == null ? ABSENT : formatAge(box.last_seen_s)),
    Version: ({ report }) => report?.version ?? ABSENT,
    Model: ({ report }) => (report ? createElement("div", "model-name", `${report.model_name} (${report.fingerprint.slice(0, 8)})`) : ABSENT),
    Templates: (box) => (box.is_cache_known ? `${box.cached_template_count} of ${template_count}` : "Unknown"),
  };
  const usageColumns = {
    "Free flash": ({ report }) => formatBytes(report?.flash_free_bytes),
    "Time saved": ({ report }) => formatDuration(report?.usage?.saved_time_s),
    "Data sent": ({ report }) => formatBytes(report?.usage?.sent_bytes),
  };
  const columns = { ...mainColumns, ...(includes_usage ? usageColumns : {}) };
  renderTable("boxes", Object.keys(columns), boxes.map((box) => Object.values(columns).map((getCell) => getCell(box))));
  getElement("row-count").textContent = `Showing ${boxes.length} of ${matching_count}.`;
  getElement("more-button").hidden = boxes.length === matching_count;
}

export async function refreshBuilding() {
  const requestNumber = ++latestRequestNumber;
  const query = new URLSearchParams({ limit: rowLimit, template_limit: templateLimit, flat: getElement("filter").value, ...selection?.query });
  const building = await fetchJson(`admin/building?${query}`);
  if (requestNumber !== latestRequestNumber) return;
  renderSummary(building);
  renderRollouts(building);
  renderSlowestBoxes(building);
  renderProgress(building);
  renderBoxes(building);
}

function changeSelection(newSelection, newRowLimit = PAGE_ROW_COUNT) {
  selection = newSelection;
  rowLimit = newRowLimit;
  getElement("selection-button").hidden = !selection;
  getElement("selection-button").textContent = `Only: ${selection?.title} ✕`;
  dispatchEvent(new Event("refresh"));
}

getElement("filter").addEventListener("input", () => changeSelection(selection));
getElement("selection-button").addEventListener("click", () => changeSelection(null));
getElement("more-button").addEventListener("click", () => changeSelection(selection, 3 * rowLimit));
getElement("more-templates-button").addEventListener("click", () => {
  templateLimit *= 3;
  changeSelection(selection, rowLimit);
});
