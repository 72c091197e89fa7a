// The resident's view of this box.

import {
  createElement, createMessage, fetchJson, formatBytes, formatDuration, formatTemplateName, getElement,
  renderChildren, renderTable, renderTotals, sendRequest,
} from "./page.js";

const TOKEN_SOURCES = { local: "from this box", fetched: "from neighbors", computed: "computed" };

let answerController = null;

function describeSharing({ membership, report, node }) {
  if (!membership) return "Nothing. This box is not enrolled in a building.";
  if (!report.is_sharing) return "Sharing is turned off: none of your texts, state or usage leaves this box. It still sends the following.";
  return `This box sends the following. Your other text and its state (${formatBytes(node.private_bytes)}) never leave it.`;
}

// Must cover `BoxReport`, and "What others learn" in docs/threat-model.md.
function listDisclosures({ membership, report, node }) {
  if (!membership) return [];
  const memberDisclosures = [
    ["Membership: its label, network address, public key and invitation", "Every box"],
    ["Health: version, model, uptime, cache limit, whether it shares, neighbor count, cached published templates, and whether its card is full or a save or audit has failed", "Any box that asks"],
    ["Copies of the member list and of the operator's records", "Every box"],
  ];
  if (!report.is_sharing) return memberDisclosures;
  return [
    ...memberDisclosures,
    ["Texts that you or your applications marked as shareable, from their first use", "Every box"],
    [`Which templates it holds, and their state (${formatBytes(node.shared_bytes)})`, "Any box that asks"],
    ["Which template a prompt uses, and when", "Boxes that supply, verify or count that template"],
    ["Signatures on template state that it computed, and evidence of wrong state", "Every box"],
    ["Usage: number of prompts, waits, time saved, cache size, free flash, and data sent and fetched", "The operator, through the box that shows the building view"],
  ];
}

function createMarkedTextElement(text) {
  return createElement("div", "answer", createElement("strong", "", "Marked as shareable on this box"), createElement("p", "answer-text marked-text", text));
}

export async function refreshBox() {
  const [status, models] = await Promise.all([fetchJson("status"), fetchJson("v1/models")]);
  const { report, node } = status;
  getElement("identity").textContent = [status.membership?.label, report.model_name].filter(Boolean).join(" · ");
  renderChildren("box-problems", status.problems.map((problem) => createMessage("problem", problem.message)));
  renderTotals("box-totals", [
    ["Prompts since start", node.prompt_count],
    ["Waiting time saved", formatDuration(node.saved_time_s)],
    ["Typical wait for an answer", formatDuration(report.usage.median_ttft_s)],
    [`Cache, of ${formatBytes(report.cache_budget_bytes)}`, formatBytes(report.usage.cache_used_bytes)],
    ["Sent to neighbors", formatBytes(node.uploaded_bytes)],
  ]);
  getElement("sharing").textContent = describeSharing(status);
  renderTable("disclosures", ["What leaves this box", "Who receives it"], listDisclosures(status));
  renderChildren("marked-texts", status.marked_texts.map(createMarkedTextElement));
  renderTable("box-templates", ["Template", "Shared by", "Cached here"], [
    ...node.published_templates.map((template) => [
      formatTemplateName(template),
      "The operator",
      `${template.saved_token_count} of ${template.token_count} tokens`,
    ]),
    ...status.shared_texts.map((name) => [name, report.is_sharing ? "You" : "Nobody, while sharing is off", "Not tracked"]),
  ]);
  renderTable("neighbors", ["Flat", "Answered when last contacted", "Link rate", "Same model"], status.neighbors.map((neighbor) => [
    neighbor.label,
    neighbor.is_reachable ? "Yes" : "No",
    `${((neighbor.bytes_per_s * 8) / 1e6).toFixed(1)} Mbps`,
    neighbor.has_same_fingerprint ? "Yes" : "No",
  ]));
  const select = getElement("model");
  const names = models.data.map((model) => model.id);
  if (names.join() !== [...select.options].map((option) => option.value).join()) {
    // The first name is the bare model, and the others are templates.
    const selectedName = names.includes(select.value) ? select.value : (names[1] ?? names[0]);
    select.replaceChildren(...names.map((name) => new Option(name, name, false, name === selectedName)));
  }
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
    legend.append(createElement("span", "", createElement("span", `swatch ${source}`), `${tokenCount} ${tokenCount === 1 ? "token" : "tokens"} ${label}`));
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
}

getElement("ask-form").addEventListener("submit", askQuestion);
getElement("stop-button").addEventListener("click", () => answerController?.abort());
