// Says who is signed in.

import { get } from "./api.js";

export async function showCaller() {
  const [caller] = await get("caller").catch(() => []);
  if (!caller?.signed_in) return;
  const roles = caller.roles.map((role) => role.replace("_", "-")).join(", ");
  document.getElementById("caller").textContent = `${caller.name} (${roles})`;
  document.getElementById("sign-out").hidden = false;
}
