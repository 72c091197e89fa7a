// What both views use. Labels, names and answers come from other people, so all content is inserted as text nodes.

export const ABSENT = "–";
// With the refresh interval, this keeps a row from saying "Just now" for long after the box has hung.
export const RESPONSE_TIMEOUT_MS = 6000;

export const getElement = (id) => document.getElementById(id);
export const getViewName = () => (location.hash === "#building" ? "building" : "box");

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function formatBytes(bytes) {
  if (bytes == null) return ABSENT;
  if (bytes < 1e6) return `${Math.round(bytes / 1e3)} KB`;
  return bytes >= 1e9 ? `${(bytes / 1e9).toFixed(1)} GB` : `${(bytes / 1e6).toFixed(bytes < 1e7 ? 1 : 0)} MB`;
}

export function formatDuration(seconds) {
  if (seconds == null) return ABSENT;
  if (seconds >= 172800) return `${Math.round(seconds / 86400)} days`;
  if (seconds >= 7200) return `${(seconds / 3600).toFixed(1)} h`;
  return seconds >= 120 ? `${Math.round(seconds / 60)} min` : `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
}

export function formatAge(seconds) {
  return seconds < 10 ? "Just now" : `${formatDuration(seconds)} ago`;
}

export function formatTemplateName(template) {
  if (template.has_staged_edit) return `${template.name} (earlier text, in effect)`;
  return `${template.name} (version ${template.version}${template.is_staged ? ", staged" : ""})`;
}

// Replacing equal content would drop the focus and the selection at every refresh.
export function renderChildren(id, children) {
  const element = getElement(id);
  const isUnchanged =
    children.length === element.childNodes.length &&
    children.every((child, index) => child.isEqualNode(element.childNodes[index]));
  if (!isUnchanged) element.replaceChildren(...children);
}

// Commands in `message` are enclosed in backticks.
export function createMessage(className, message) {
  const parts = message.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));
  return createElement("div", className, ...parts);
}

export function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const children = rows.length
    ? [createRow("th", headings), ...rows.map((cells) => createRow("td", cells))]
    : [createRow("th", ["None"])];
  renderChildren(id, [createElement("tbody", "", ...children)]);
}

export function renderTotals(id, totals) {
  const createTotal = ([label, value]) =>
    createElement("div", "total", createElement("strong", "", value.toLocaleString()), createElement("span", "muted", label));
  renderChildren(id, totals.map(createTotal));
}

// The operator's token opens only the building view. The owner's opens both.
export async function sendRequest(path, options = {}) {
  const token = sessionStorage.getItem(`${getViewName()}-token`) ?? sessionStorage.getItem("box-token");
  // `fetch` refuses some other characters in a header, and the box all of them.
  const invalidCharacter = token?.match(/[^ -~]/u)?.[0];
  const headers = token && !invalidCharacter ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { ...options, headers });
  const needsKey = response.status === 401;
  getElement("key-form").hidden = !needsKey || getViewName() !== "box";
  if (response.ok) return response;
  if (needsKey && getViewName() === "box") {
    const reason = invalidCharacter ? `An API key cannot contain "${invalidCharacter}". ` : token ? "The key is wrong, or the link has expired. " : "";
    throw new Error(`${reason}Enter this box's API key, or open the link that \`sudo kvmesh dashboard\` prints on it.`);
  }
  if (needsKey) throw new Error("Open the link that `kvmesh dashboard` prints on the operator's computer.");
  const { error } = await response.json();
  throw Object.assign(new Error(error.message ?? error), { code: error.code });
}

export async function fetchJson(path) {
  return (await sendRequest(path, { signal: AbortSignal.timeout(RESPONSE_TIMEOUT_MS) })).json();
}

// `fetch` reports a network failure as a TypeError, and a timeout as a DOMException.
export function describeError(error) {
  return error instanceof TypeError || error instanceof DOMException ? "The box does not answer." : error.message;
}
