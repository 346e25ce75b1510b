// The token for a secured cluster. It lasts as long as the tab.

import { go } from "./address.js";
import { find } from "./dom.js";

const key = "lacuna-token";
const dialog = find("#token", HTMLDialogElement);
const field = find("input", HTMLInputElement, dialog);

// Once the dialog has been dismissed, refused refreshes do not open it again.
let dismissed = false;

export const token = () => sessionStorage.getItem(key);

export function askForToken() {
  // A choice that is still there has yet to take effect.
  if (!dismissed && !dialog.open && !dialog.returnValue) dialog.showModal();
}

find("#token-open", HTMLButtonElement).onclick = () => dialog.showModal();

dialog.onclose = () => {
  const choice = dialog.returnValue;
  if (choice === "use") sessionStorage.setItem(key, field.value.trim());
  if (choice === "forget") sessionStorage.removeItem(key);
  dismissed = choice !== "use";
  field.value = dialog.returnValue = "";
  if (choice) go({});
};
