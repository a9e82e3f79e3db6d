// The token of this document. A document shows the data of one token, so any change reloads it.
import { getElement } from "./elements.js";
import { stopPolling } from "./polling.js";

export const token = sessionStorage.getItem("token");

let hasData = false;

// The reload may wait for the controller, so the data is removed first.
function reloadPage() {
  stopPolling();
  document.body.replaceChildren();
  location.reload();
}

// null removes the token.
export function replaceToken(newToken) {
  if (newToken === null) {
    sessionStorage.removeItem("token");
  } else {
    sessionStorage.setItem("token", newToken);
  }
  reloadPage();
}

// The form is open until the controller has accepted the token. status is that of an HTTP response.
export function recordResponse(status) {
  if (status === 401 && hasData) {
    replaceToken(null);
  } else if (status === 401) {
    getElement("token-form").hidden = false;
  } else if (status === 200 && !hasData) {
    hasData = true;
    getElement("token-form").hidden = true;
    getElement("token-change").hidden = token === null;
  }
}

getElement("token-form").hidden = token === null;
getElement("token-removal").hidden = token === null;
// The back button can restore a document of an earlier token.
addEventListener("pageshow", () => sessionStorage.getItem("token") === token || reloadPage());
