// The token, which a tab keeps for one coordinator at a time. A page cannot clear another origin's storage,
// so signing out holds at every coordinator only if no earlier page of the tab has kept a copy.

const channel = new BroadcastChannel("sign-out");

export const getToken = () => sessionStorage.getItem("token");
export const setToken = (token) => sessionStorage.setItem("token", token);

function clearSession() {
  sessionStorage.clear();
  // The page stays visible until the next one has loaded, and the browser may keep it for Back.
  document.querySelector("dialog").close();
  document.body.hidden = true;
}

function restartSession() {
  clearSession();
  location.reload();
}

export function signOut() {
  channel.postMessage(null);
  restartSession();
}

export function moveSession(url) {
  const token = getToken();
  clearSession();
  location.assign(`${url}#token=${token}`);
}

// A browser never sends the fragment to a server. It is removed so that it stays out of copied links.
function takeFragmentToken() {
  const match = /^#token=(.+)/.exec(location.hash);
  if (!match) return;
  setToken(match[1]);
  history.replaceState(null, "", location.pathname);
}

// The operator may have signed out elsewhere since the tab left this page.
if (performance.getEntriesByType("navigation")[0]?.type !== "reload") sessionStorage.removeItem("token");
addEventListener("pageshow", ({ persisted }) => persisted && restartSession());
addEventListener("hashchange", takeFragmentToken);
channel.onmessage = restartSession;
takeFragmentToken();
