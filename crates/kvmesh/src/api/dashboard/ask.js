// The resident's questions: the choice of a model, the wait, and the answer.

import {
  createElement, describeError, formatDuration, getElement, renderChildren, RESPONSE_TIMEOUT_MS, sendRequest,
} from "./page.js";

const TOKEN_SOURCES = { local: "from this box", fetched: "from neighbors", computed: "computed" };
const RENDER_INTERVAL_MS = 250;
const MODEL_STORAGE_KEY = "model";

const modelSelect = getElement("model");
let modelNames = [];
let answerController = null;
let prefillController = null;

// The selection survives a reload and its template's removal, because another would change the answers.
export function renderModels(names, defaultName) {
  modelNames = names;
  const selectedName = modelSelect.value || (localStorage.getItem(MODEL_STORAGE_KEY) ?? defaultName);
  // Unless the resident has selected the bare model, the first published template may replace it.
  if (selectedName !== names[0]) localStorage.setItem(MODEL_STORAGE_KEY, selectedName);
  const isRemoved = !names.includes(selectedName);
  const options = names.map((name) => new Option(name, name));
  if (isRemoved) options.push(new Option(`${selectedName} (removed)`, selectedName));
  renderChildren("model", options);
  if (modelSelect.value !== selectedName) modelSelect.value = selectedName;
  const message = isRemoved ? `This box no longer has "${selectedName}". Select another model.` : "";
  modelSelect.setCustomValidity(message);
  getElement("model-error").textContent = message;
}

function sendChat(content, fields, signal) {
  const body = JSON.stringify({ model: modelSelect.value, messages: [{ role: "user", content }], ...fields });
  return sendRequest("api/chat", { method: "POST", body, signal });
}

// The box computes the template while the resident types. The question itself reports any error.
function prefillTemplate() {
  prefillController?.abort();
  if (modelSelect.value === modelNames[0]) return;
  prefillController = new AbortController();
  sendChat("", { stream: false, options: { num_predict: 0 } }, prefillController.signal).catch(() => {});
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

function createSummaryElements(finalLine, waitSeconds) {
  const bar = createElement("div", "bar");
  const legend = createElement("div", "legend muted");
  for (const [source, label] of Object.entries(TOKEN_SOURCES)) {
    const tokenCount = finalLine.kvmesh[`${source}_tokens`];
    bar.appendChild(createElement("span", source)).style.flexGrow = tokenCount;
    legend.append(createElement("span", "", createElement("span", `swatch ${source}`), `${tokenCount} ${tokenCount === 1 ? "token" : "tokens"} ${label}`));
  }
  legend.append(
    createElement("span", "", `Answer began after ${formatDuration(waitSeconds)}`),
    createElement("span", "", `The cache saved ${formatDuration(finalLine.kvmesh_wait.saved_time_s)}`),
  );
  return [bar, legend];
}

// Shows what the box is doing until the answer begins, and whenever the stream stalls.
class WaitIndicator {
  #startTime = performance.now();
  #lineTime = this.#startTime;
  #progress = null;
  #bar = Object.assign(createElement("progress"), { ariaLabel: "Progress of the prompt" });
  #text = createElement("div");
  #timer = setInterval(() => this.#renderState(), RENDER_INTERVAL_MS);
  // A screen reader would otherwise announce every update.
  element = Object.assign(createElement("div", "wait muted", this.#bar, this.#text), { ariaLive: "off" });
  // Null until the answer has begun.
  waitSeconds = null;

  recordLine(line) {
    this.#lineTime = performance.now();
    this.#progress = line.kvmesh_progress;
    if (line.message.content || line.done) this.waitSeconds ??= (this.#lineTime - this.#startTime) / 1000;
    this.#renderState();
  }

  removeElement() {
    clearInterval(this.#timer);
    this.element.remove();
  }

  #renderState() {
    const idleMs = performance.now() - this.#lineTime;
    const isStalled = idleMs > RESPONSE_TIMEOUT_MS;
    this.element.hidden = this.waitSeconds !== null && !isStalled;
    this.#text.className = isStalled ? "problem" : "";
    this.#text.textContent = isStalled
      ? `The box has sent nothing for ${formatDuration(idleMs / 1000)}. Keep waiting, or stop and ask again.`
      : `${Math.floor((performance.now() - this.#startTime) / 1000)} s: ${this.#describeProgress()}`;
    if (this.#progress?.prompt_tokens) Object.assign(this.#bar, { max: this.#progress.prompt_tokens, value: this.#progress.ready_tokens });
  }

  #describeProgress() {
    if (!this.#progress) return "Waiting for the box";
    const { cause, description, ready_tokens, prompt_tokens, remaining_time_s } = this.#progress;
    if (!["template", "private_text"].includes(cause)) return description;
    return `${description}, ${ready_tokens} of ${prompt_tokens} tokens, about ${formatDuration(remaining_time_s)} left`;
  }
}

// Both buttons keep their positions, so that the second click of a double click cannot hit Stop.
function setAnswerController(controller) {
  answerController = controller;
  getElement("ask-button").disabled = Boolean(controller);
  getElement("stop-button").disabled = !controller;
}

// Returns the final line.
async function streamAnswer(content, textElement, indicator) {
  const response = await sendChat(content, { kvmesh_progress: true }, answerController.signal);
  for await (const line of readJsonLines(response)) {
    if (line.error) throw new Error(line.error);
    indicator.recordLine(line);
    textElement.append(line.message.content);
    if (line.done) return line;
  }
  throw new Error("The connection closed before the answer was complete.");
}

async function askQuestion(event) {
  event.preventDefault();
  const input = getElement("prompt");
  const content = input.value;
  const textElement = createElement("p", "answer-text");
  const indicator = new WaitIndicator();
  const isTemplateSelected = modelSelect.value !== modelNames[0];
  const answer = createElement("div", "answer", createElement("strong", "", content), textElement, indicator.element);
  getElement("answers").prepend(answer);
  input.value = "";
  // The question continues from the state that the prefill has reached.
  prefillController?.abort();
  setAnswerController(new AbortController());
  try {
    const finalLine = await streamAnswer(content, textElement, indicator);
    if (finalLine.done_reason === "length") {
      answer.append(createElement("div", "problem", "The answer is cut off: it became too long."));
    }
    if (isTemplateSelected && finalLine.kvmesh.is_template_current === false) {
      answer.append(createElement("div", "problem", "The template may be outdated: this box could not check for a newer one."));
    }
    answer.append(...createSummaryElements(finalLine, indicator.waitSeconds));
  } catch (error) {
    if (textElement.textContent) answer.append(createElement("div", "problem", "This answer is incomplete."));
    answer.append(createElement("div", "problem", answerController.signal.aborted ? "Stopped." : describeError(error)));
    if (!textElement.textContent) input.value ||= content;
  }
  indicator.removeElement();
  setAnswerController(null);
}

modelSelect.addEventListener("change", () => {
  localStorage.setItem(MODEL_STORAGE_KEY, modelSelect.value);
  renderModels(modelNames);
  prefillTemplate();
});
getElement("ask-form").addEventListener("submit", askQuestion);
getElement("stop-button").addEventListener("click", () => answerController?.abort());
