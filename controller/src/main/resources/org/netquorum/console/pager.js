// The position of a table in its pages.
import { createAction, createElement } from "./elements.js";
import { refreshSection } from "./polling.js";

const pagers = [];

export class Pager {
  // The token of the shown page, after those of the pages before it.
  #tokens = [""];
  #number = pagers.push(this) - 1;

  constructor(sectionId, previousLabel = "Previous", nextLabel = "Next") {
    Object.assign(this, { sectionId, previousLabel, nextLabel });
  }

  get token() {
    return this.#tokens.at(-1);
  }

  get isFirstPage() {
    return this.#tokens.length === 1;
  }

  selectPage(index = 0, token = "") {
    this.#tokens = [...this.#tokens.slice(0, index), token];
  }

  // Returns the text for a page without rows.
  describeEmptyPage(nextToken) {
    return nextToken ? "None in this part." : this.isFirstPage ? "None." : "No further rows.";
  }

  // A button names its page, so a second click on it changes nothing.
  createButtons(nextToken) {
    const index = this.#tokens.length - 1;
    const createButton = (label, ...page) => createAction("page", JSON.stringify([this.#number, ...page]), label);
    return createElement("p", { class: "pager" },
      index > 0 ? createButton(this.previousLabel, index - 1, this.#tokens[index - 1]) : "",
      nextToken ? createButton(this.nextLabel, index + 1, nextToken) : "");
  }
}

// json is the value of a button.
export function showPage(json) {
  const [number, index, token] = JSON.parse(json);
  pagers[number].selectPage(index, token);
  refreshSection(pagers[number].sectionId);
}
