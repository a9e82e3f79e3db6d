// Connects the sections of the page to each other and to the user's input.
import { canReadNetwork } from "./api.js";
import { setReadiness, updateQuorums, updateStatus } from "./cluster.js";
import { getElement } from "./elements.js";
import { updateEvents } from "./events.js";
import { selectElement, selectFirstPages, selectLink, selectSwitch, updateImpact } from "./impact.js";
import { updateFailures, updateLinks } from "./links.js";
import { findSwitch, showAncestor, showElement, showSwitch, startMap, updateMap } from "./map.js";
import { showPage } from "./pager.js";
import { addSection, refreshPage } from "./polling.js";
import { restartReservations, selectReservation, updatePath, updateReservations } from "./reservations.js";
import { replaceToken } from "./token.js";

// By the data-action of a button; each gets its value.
const ACTIONS = {
  reservation(id) {
    selectReservation(id);
    getElement("path").scrollIntoView({ block: "nearest", behavior: "smooth" });
  },
  impact(json) {
    showElement(JSON.parse(json));
    selectElement(JSON.parse(json));
  },
  switch: (id) => showSwitch(id) || selectSwitch(id),
  ancestor: showAncestor,
  page: showPage,
  "token-change"() {
    getElement("token-form").hidden = !getElement("token-form").hidden;
    getElement("token").focus();
  },
  "token-removal": () => replaceToken(null),
};

function handleSubmit(formId, inputId, handler) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    handler(getElement(inputId));
  });
}

addSection("status", updateStatus, () => setReadiness("no status", "bad"));
Object.entries({ path: updatePath, events: updateEvents, impact: updateImpact, reservations: updateReservations })
  .forEach(([id, update]) => addSection(id, update));
Object.entries({ map: updateMap, failures: updateFailures, quorums: updateQuorums, links: updateLinks })
  .forEach(([id, update]) => addSection(id, async (signal) => {
    getElement(id).hidden = !await canReadNetwork(signal);
    if (!getElement(id).hidden) {
      await update(signal);
    }
  }));

document.addEventListener("click", ({ target }) => ACTIONS[target.dataset.action]?.(target.value));
handleSubmit("path-form", "reservation-id", (input) => selectReservation(input.value));
handleSubmit("switch-form", "switch-id", (input) => findSwitch(input.value));
handleSubmit("token-form", "token", (input) => replaceToken(input.value.trim()));
getElement("reservation-state").addEventListener("change", restartReservations);
getElement("impact-down").addEventListener("change", selectFirstPages);
getElement("impact-links").addEventListener("change", ({ target }) => selectLink(target.selectedIndex));
startMap({ onSwitch: selectSwitch, onLink: selectLink });
refreshPage();
