// Switches between the views, and refreshes the visible one.

import { refreshBox } from "./box.js";
import { refreshBuilding } from "./building.js";
import { createMessage, describeError, getElement, getViewName, renderChildren } from "./page.js";

// Below the server's timeout for a viewer, so that polling continues exactly while the page is visible.
const REFRESH_INTERVAL_MS = 3000;

let activeRefreshCount = 0;

async function refreshView() {
  if (document.hidden) return;
  const viewName = getViewName();
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = String(link.hash === `#${viewName}`);
  activeRefreshCount += 1;
  const error = await (viewName === "box" ? refreshBox() : refreshBuilding()).catch((cause) => cause);
  activeRefreshCount -= 1;
  if (viewName !== getViewName()) return;
  getElement("error").hidden = !error;
  renderChildren("error", error ? [createMessage("", describeError(error))] : []);
  // A failed refresh hides outdated figures, but not the resident's answers and the Stop button.
  const isVisible = !error || (viewName === "box" && getElement("answers").hasChildNodes());
  for (const name of ["box", "building"]) getElement(`${name}-view`).hidden = name !== viewName || !isVisible;
  getElement("box-view").classList.toggle("outdated", Boolean(error));
}

// `kvmesh dashboard` prints a link with a token in the fragment, which browsers do not send.
function handleLocationChange() {
  const [view, token] = location.hash.split("&token=");
  if (token) {
    history.replaceState(null, "", view);
    sessionStorage.setItem(`${getViewName()}-token`, token);
  }
  refreshView();
}

getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("box-token", getElement("key").value.trim());
  refreshView();
});
addEventListener("hashchange", handleLocationChange);
addEventListener("refresh", refreshView);
document.addEventListener("visibilitychange", refreshView);
// On a slow link, overlapping requests would supersede each other for ever.
setInterval(() => activeRefreshCount || refreshView(), REFRESH_INTERVAL_MS);
handleLocationChange();
