// Lists the texts that residents have named, and lets this one name and withdraw texts.

import { createElement, describeError, fetchJson, getElement, sendRequest } from "./page.js";

const ROUTE = "admin/named-templates";
// Replaces the box's message, which is for the command line.
const UNCONFIRMED_MESSAGE =
  "The change is saved on this box and keeps spreading, but too few other boxes have confirmed it. Try again later, and tell the operator if this lasts.";

// By the JSON of their entry. Reusing an element keeps its text open across refreshes.
let entryElements = new Map();

export const isNamedTemplate = (modelName) => /:[0-9a-f]{32}$/.test(modelName);

async function postJson(path, body) {
  return (await sendRequest(path, { method: "POST", body: JSON.stringify(body) })).json();
}

function showResult(className, textContent) {
  Object.assign(getElement("naming-result"), { className, textContent });
}

// `sendChange` resolves with the message for the resident.
async function submitChange(button, sendChange) {
  button.disabled = true;
  showResult("muted", "Contacting the other boxes. This can take a minute.");
  try {
    showResult("", await sendChange());
  } catch (error) {
    showResult("problem", error.code === "unconfirmed" ? UNCONFIRMED_MESSAGE : describeError(error));
  }
  button.disabled = false;
  dispatchEvent(new Event("refresh"));
}

function createWithdrawButton(name) {
  const button = createElement("button", "", "Withdraw");
  button.addEventListener("click", () => {
    if (!confirm(`Withdraw ${name}? Applications that use it, in any flat, will get an error.`)) return;
    submitChange(button, async () => {
      await postJson(`${ROUTE}/withdrawal`, { name, issued_unix_ms: Date.now() });
      return `Withdrew ${name}. What was already shared cannot be recalled.`;
    });
  });
  return button;
}

function createEntryElement({ name, author_label, is_author_revoked, is_own, is_removed }) {
  const note = is_removed ? "removed by the operator" : is_own ? "shared by you" : `from the ${is_author_revoked ? "revoked " : ""}box ${author_label}`;
  const text = createElement("p", "answer-text marked-text");
  const details = createElement("details", "", createElement("summary", "", name, createElement("span", "muted", ` · ${note}`)), text);
  details.addEventListener("toggle", async () => {
    if (!details.open || is_removed) return;
    text.textContent = await postJson("api/show", { model: name }).then((model) => model.system, describeError);
  });
  return createElement("div", "named-template", details, ...(is_own ? [createWithdrawButton(name)] : []));
}

export async function refreshNamedTemplates(status) {
  const entries = await fetchJson(ROUTE);
  getElement("named-section").hidden = !status.membership;
  getElement("naming").hidden = !status.report.is_sharing;
  entries.sort((left, right) => right.is_own - left.is_own);
  const keys = entries.map((entry) => JSON.stringify(entry));
  if (keys.join() === [...entryElements.keys()].join()) return;
  entryElements = new Map(keys.map((key, index) => [key, entryElements.get(key) ?? createEntryElement(entries[index])]));
  getElement("named-templates").replaceChildren(...entryElements.values());
}

getElement("naming-form").addEventListener("submit", (event) => {
  event.preventDefault();
  submitChange(getElement("naming-button"), async () => {
    const [title, text] = [getElement("naming-title").value.trim(), getElement("naming-text").value];
    const { name } = await postJson(ROUTE, { title, text, issued_unix_ms: Date.now() });
    getElement("naming-form").reset();
    return `Every box will list the text as the model ${name}`;
  });
});
