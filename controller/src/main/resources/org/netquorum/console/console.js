// Connects the sections of the page to each other and to the user's input.
import { setReadiness, updateQuorums, updateStatus } from "./cluster.js";
import { getElement } from "./elements.js";
import { updateEvents } from "./events.js";
import { selectElement, selectFirstPage, selectPage, updateImpact } from "./impact.js";
import { updateFailures, updateLinks } from "./links.js";
import { showAncestor, showElement, showSwitch, startMap, updateMap } from "./map.js";
import { addSection, refreshPage, restartSection } from "./polling.js";
import { selectReservation, updatePath, updateReservations } from "./reservations.js";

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
  switch: showSwitch,
  ancestor: showAncestor,
  page: selectPage,
};

function handleSubmit(formId, inputId, handler) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    handler(getElement(inputId));
  });
}

addSection("status", updateStatus, () => setReadiness("no status", "bad"));
Object.entries({
  map: updateMap, path: updatePath, failures: updateFailures, events: updateEvents, impact: updateImpact,
  quorums: updateQuorums, links: updateLinks, reservations: updateReservations,
}).forEach(([id, update]) => addSection(id, update));

document.addEventListener("click", ({ target }) => ACTIONS[target.dataset.action]?.(target.value));
handleSubmit("path-form", "reservation-id", (input) => selectReservation(input.value));
handleSubmit("switch-form", "switch-id", (input) => {
  getElement("map-note").textContent = showSwitch(input.value) ? "" : `The map has no switch "${input.value}".`;
});
handleSubmit("token-form", "token", (input) => {
  sessionStorage.setItem("token", input.value.trim());
  input.value = "";
  refreshPage();
});
getElement("reservation-state").addEventListener("change", () => restartSection("reservations"));
getElement("impact-down").addEventListener("change", selectFirstPage);
startMap(selectElement);
refreshPage();
