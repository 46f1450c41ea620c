// Routes the address to a view. All state is in the fragment, which no server logs.
import "./style.css";
import { isSignedIn, learnReader, onSignedOut, request, signOut, urlOf } from "./api";
import { byId } from "./dom";
import { messageOf } from "./format";
import { NetworkView } from "./network";
import { SearchView, type Trail } from "./search";

// The browser has the token by now. In the address and the history, it would sign the user in again after a sign-out.
const { username, password } = new URL(document.URL);
if (username || password) location.replace(urlOf(location.search + location.hash));

const network = new NetworkView();
const search = new SearchView(go);

function go(fields: URLSearchParams, trail: Trail = []): void {
  const hash = `#${fields}`.replaceAll("%2C", ",");
  const address = new URL(hash, document.URL);
  history[hash === location.hash ? "replaceState" : "pushState"](trail, "", address);
  route();
}

function route(): void {
  const fields = new URLSearchParams(location.hash.slice(1));
  const view = fields.get("view") === "network" ? "network" : "search";
  document.body.dataset.view = view;
  for (const name of ["search", "network"]) byId(`to-${name}`).ariaCurrent = name === view ? "page" : null;
  const subject = view === "network" ? ["Network"] : [fields.get("q"), fields.get("place")];
  document.title = [...subject, "Tidewater"].filter(Boolean).join(" · ");
  if (view === "network") {
    search.clear();
    void network.show();
  } else {
    network.clear();
    byId<HTMLAnchorElement>("to-search").href = location.hash || "#";
    search.show(fields, history.state ?? []);
  }
}

async function share(): Promise<void> {
  const [button, link] = [byId("share"), urlOf(location.hash)];
  try {
    await navigator.clipboard.writeText(link);
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy link"), 2000);
  } catch {
    prompt("Copy this link:", link); // a page served over plain HTTP has no clipboard
  }
}

onSignedOut((why) => search.forget(why));
byId("share").onclick = share;
addEventListener("popstate", route);
route();
byId("sign-in").onclick = () => byId("sign-in").setAttribute("href", `../sign-in${location.hash}`);
byId("sign-out").onclick = () =>
  signOut().then(
    () => location.reload(),
    (error) => alert(messageOf(error)),
  );
learnReader().catch(() => (byId("sign-in").hidden &&= isSignedIn()));
request<{ archive: string }>("../readyz").then(
  ({ archive }) => (byId("node").textContent = `Asking through ${archive}`),
  () => (byId("node").textContent = "This node is not ready"),
);
