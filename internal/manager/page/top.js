// The tables of who is busiest, as `picket top` has them. Keys and names come from clients, so they only ever become text nodes.

const pollEvery = 2000; // ms
const kinds = {keys: "Key", tags: "Tag", chains: "Chain", users: "User", clients: "Client", commands: "Command"};

function el(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), {className});
  element.append(...children);
  return element;
}

function bytes(n) {
  const power = Math.min(3, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${(n / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB"][power]}`;
}

function card(kind, rows) {
  const line = (tag, cells) => el("tr", "", ...cells.map(cell => el(tag, "", cell)));
  const table = el("table", "", line("th", [kinds[kind], "Requests/s", "Bytes/s"]), ...rows.slice(0, 8).map(row =>
    line("td", [el("code", "", row.name), Math.ceil(row.requests_per_second).toLocaleString("en"), bytes(row.bytes_per_second)])));
  return el("section", "card", el("h3", "", `Busiest ${kind}`), el("div", "scroll", rows.length ? table : el("span", "faint", "No requests.")));
}

const note = text => el("section", "card", el("h3", "", "Busiest"), el("span", "faint", text));

async function cards() {
  const response = await fetch("top.json", {signal: AbortSignal.timeout(5000)});
  if (!response.ok) return [note(await response.text())];
  const {busiest, silent_nodes: silent} = await response.json();
  const tables = Object.keys(kinds).map(kind => card(kind, busiest[kind]));
  return silent ? [...tables, note(`These nodes did not answer, so their clients are left out: ${silent.join(", ")}.`)] : tables;
}

async function poll() {
  if (!document.hidden) { // Each poll has the manager ask every node.
    document.getElementById("top").replaceChildren(...await cards().catch(() => [note("The manager does not answer.")]));
  }
  setTimeout(poll, pollEvery);
}

poll();
