// The resident's view of this box.

import { renderModels } from "./ask.js";
import { isNamedTemplate, refreshNamedTemplates } from "./named-templates.js";
import {
  createElement, createMessage, fetchJson, formatAge, formatBytes, formatDuration, formatTemplateName,
  getElement, renderChildren, renderTable, renderTotals,
} from "./page.js";

function describeSharing({ membership, report, node }) {
  if (!membership) return "Nothing. This box is not enrolled in a building.";
  if (!report.is_sharing) return "Sharing is turned off: none of your texts, state or usage leaves this box. It still sends the following.";
  return `This box sends the following. Your other text and its state (${formatBytes(node.private_bytes)}) never leave it.`;
}

// Must cover `BoxReport`, `ReportDetails`, and "What others learn" in docs/threat-model.md.
function listDisclosures({ membership, report, node }) {
  if (!membership) return [];
  const memberDisclosures = [
    ["Membership: its label, network address, public key and invitation", "Every box"],
    ["Health: version, model, uptime, cache limit, whether it shares and can reuse state, neighbor count, which published templates it has received, and its progress in rollouts", "Any box that asks"],
    ["Copies of the member list, the operator's records and residents' templates, including yours until you withdraw them", "Every box"],
  ];
  if (!report.is_sharing) return memberDisclosures;
  return [
    ...memberDisclosures,
    ["Texts that you or your applications marked as shareable, from their first use, with this box as their source while no other uses them", "Every box"],
    ["Whether its card is full, or a save or audit has failed", "Any box that asks"],
    ["Its nearest boxes, and the speed of its links to them", "Any box that asks"],
    [`Which templates it holds, and their state (${formatBytes(node.shared_bytes)})`, "Any box that asks"],
    ["Which template a prompt uses or you select on this page, and when", "Boxes that supply, verify or count that template, or are due to copy it"],
    ["That it was used, and roughly for how much text, when a prompt evicts a template or delays an upload, a copy or a rollout", "Neighbors, and boxes that fetch or count that template"],
    ["Signatures on template state that it computed, and evidence of wrong state", "Every box"],
    ["Usage: number of prompts, the latest 100 waits, how many were abandoned and what caused the slowest, time saved, cache size, free flash, and data sent and fetched", "The operator, through the box that shows the building view"],
  ];
}

function createMarkedTextElement(text) {
  return createElement("div", "answer", createElement("strong", "", "Marked as shareable on this box"), createElement("p", "answer-text marked-text", text));
}

function describeContact({ is_reachable, is_refusing, last_heard_s }) {
  if (!is_reachable) return is_refusing ? "No, it refuses this box" : "No";
  return last_heard_s == null ? "Not since this box started" : `Yes, ${formatAge(last_heard_s).toLowerCase()}`;
}

export async function refreshBox() {
  const [status, models] = await Promise.all([fetchJson("status"), fetchJson("v1/models")]);
  const { report, node } = status;
  getElement("identity").textContent = [status.membership?.label, report.model_name].filter(Boolean).join(" · ");
  const messages = status.problems.map((problem) => problem.message);
  if (status.recording_time_s != null) {
    messages.unshift(`The box's owner is recording the system text and tools of each request, but not the conversation, for at most ${formatDuration(status.recording_time_s)} more.`);
  }
  renderChildren("box-problems", messages.map((message) => createMessage("problem", message)));
  renderTotals("box-totals", [
    ["Prompts since start", node.prompt_count],
    ["Waiting time saved", formatDuration(node.saved_time_s)],
    ["Typical wait for an answer", formatDuration(status.waits?.p50_s)],
    ["Slowest 1 % of waits", formatDuration(status.waits?.p99_s)],
    [`Cache, of ${formatBytes(report.cache_budget_bytes)}`, formatBytes(report.usage.cache_used_bytes)],
    ["Sent to neighbors", formatBytes(node.uploaded_bytes)],
  ]);
  getElement("sharing").textContent = describeSharing(status);
  renderTable("disclosures", ["What leaves this box", "Who receives it"], listDisclosures(status));
  renderChildren("marked-texts", [
    ...status.marked_texts.map(createMarkedTextElement),
    ...(status.hidden_text_count ? [createElement("p", "muted", `Shared texts that have left this box and are hidden here: ${status.hidden_text_count}. To read them, open the link that "sudo kvmesh dashboard" prints on the box.`)] : []),
  ]);
  renderTable("box-templates", ["Template", "Shared by", "Cached here"], [
    ...node.published_templates.map((template) => [
      formatTemplateName(template),
      "The operator",
      `${template.saved_token_count} of ${template.token_count} tokens`,
    ]),
    ...node.client_profiles.map((profile) => [
      `Client profile ${profile.name}, version ${profile.version}`,
      "The operator",
      `${profile.saved_token_count} of ${profile.token_count} tokens`,
    ]),
    ...status.shared_texts.map((name) => [name, report.is_sharing ? "You" : "Nobody, while sharing is off", "Not tracked"]),
  ]);
  const { notes, changes } = status.rollouts;
  getElement("box-rollouts-section").hidden = !(notes.length + changes.length);
  renderChildren("box-rollouts", [
    ...notes.map((note) => createElement("p", "", note)),
    ...[...changes].reverse().map((change) => createElement("p", "muted", change)),
  ]);
  renderTable("neighbors", ["Flat", "Answers", "Link rate", "Same model"], status.neighbors.map((neighbor) => [
    neighbor.label,
    describeContact(neighbor),
    `${((neighbor.bytes_per_s * 8) / 1e6).toFixed(1)} Mbps`,
    !neighbor.is_sharing ? "Unknown: sharing off" : neighbor.has_same_fingerprint ? "Yes" : "No",
  ]));
  const names = models.data.map((model) => model.id);
  // The first name is the bare model. Another resident's text is used only if this one selects it.
  renderModels(names, names.slice(1).find((name) => !isNamedTemplate(name)) ?? names[0]);
  await refreshNamedTemplates(status);
}
