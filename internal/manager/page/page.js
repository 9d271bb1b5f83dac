// The status page. It polls this manager and draws what it is told. Names and
// keys come from outside, so they only ever become text nodes, never markup.

const pollEvery = 500; // ms
const pollPerChain = 0.2; // ms, since the leader takes longer over a large status
const samplesKept = 240;

const $ = id => document.getElementById(id);

function el(tag, attributes, ...children) {
  const element = tag === "svg" || tag === "polyline"
    ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const span = (classes, ...children) => el("span", {class: classes}, ...children);
const chainLink = id => el("a", {href: `#${id}`}, id);
const number = n => Math.round(n).toLocaleString("en");
const short = n => n.toLocaleString("en", {notation: n < 1e6 ? "standard" : "compact", maximumFractionDigits: 1});
const percent = (part, whole) => whole ? `${Math.round(100 * part / whole)}%` : "–";
const chainsIn = tallies => tallies.reduce((sum, t) => sum + t.chains, 0);
const withCode = text => text.split("`").map((part, i) => i % 2 ? el("code", {}, part) : part);

function drawTable(id, headings, rows, ifEmpty) {
  const row = (tag, cells) => el("tr", {}, ...cells.map(cell => el(tag, {}, cell)));
  $(id).replaceChildren(...rows.length
    ? [row("th", headings), ...rows.map(cells => row("td", cells))]
    : [row("td", [span("faint", ifEmpty)])]);
}

function drawVerdict(tone, headline, problems) {
  $("verdict").className = `card ${tone}`;
  $("headline").textContent = headline;
  document.title = `Picket: ${headline}`;
  $("problems").replaceChildren(...problems.map(p => el("li", {}, p.what, " ", span("faint", ...withCode(p.fix)))));
}

function drawSummary({problems, notices = [], leader, from, managers, settings, nodes, tallies}) {
  const all = chainsIn(tallies), writable = chainsIn(tallies.filter(t => t.writable));
  if (problems.length === 0) problems = notices.filter(n => n.what.startsWith("Replicas share a machine"));
  if (problems.length === 0) drawVerdict("good", `All is well: ${all} chains take reads and writes`, []);
  else drawVerdict(leader && writable === all ? "warn" : "bad", `${writable} of ${all} chains take writes`, problems);

  $("cluster").textContent = settings
    ? `cluster ${settings.cluster} · ${nodes.length} nodes · ${settings.replicas} replicas · seen from ${from}` : "";
  $("managers").replaceChildren(
    leader ? span("chip loud good", "Manager majority") : span("chip loud bad", "No manager majority"),
    ...managers.map(m => el("span", {class: `chip dot ${m.up ? "good" : "bad"}`, title: m.addr},
      m.name === leader ? `${m.name} leads` : m.up ? m.name : `${m.name} is down`)));
}

// Rates and latency.

const samples = [];

// quantile returns a bucket's upper bound, in ms. Only one request in 64 is timed,
// so it looks at the last few seconds.
function quantile(field, q) {
  const counts = new Map();
  for (const sample of samples.slice(-6)) {
    for (const [bound, count] of Object.entries(sample[field] ?? {})) counts.set(+bound, (counts.get(+bound) ?? 0) + count);
  }
  let left = q * [...counts.values()].reduce((a, b) => a + b, 0);
  return ([...counts].sort((a, b) => a[0] - b[0]).find(([, count]) => (left -= count) <= 0)?.[0] ?? 0) / 1e6;
}

function tile(title, tone, field, value, aside) {
  const top = Math.max(...samples.map(s => s[field] ?? 0)) || 1;
  const step = 100 / Math.max(samples.length - 1, 20);
  const points = samples.map((s, i) => `${100 - (samples.length - 1 - i) * step},${1 - (s[field] ?? 0) / top}`);
  return el("section", {class: `card ${tone}`}, el("h3", {}, title), el("strong", {}, value), span("faint", aside),
    el("svg", {viewBox: "0 0 100 1", preserveAspectRatio: "none"}, el("polyline", {points: points.join(" ")})));
}

function drawTraffic(traffic) {
  if (samples.push(traffic) > samplesKept) samples.shift();
  const rate = (title, tone, field, aside = "a second") => tile(title, tone, field, number(traffic[field] ?? 0), aside);
  const latency = (title, field) => {
    const p99 = traffic[`${field}_p99`] = quantile(field, 0.99);
    return tile(title, "busy", `${field}_p99`, p99 ? `≤ ${p99} ms` : "–", p99 ? `p50 ≤ ${quantile(field, 0.5)}` : "");
  };
  // A read that is tried again can miss twice, hence the floor.
  const hits = traffic.hits = traffic.reads ? Math.max(1 - (traffic.disk_reads ?? 0) / traffic.reads, 0) : 0;
  $("tiles").replaceChildren(tile("Keys", "busy", "keys", short(traffic.keys ?? 0), "in all"), rate("Reads", "good", "reads"), rate("Writes", "good", "writes", "succeed a second"),
    latency("Read p99", "read_latency"), latency("Write p99", "write_latency"),
    tile("Cache hits", "good", "hits", traffic.reads ? `${(100 * hits).toFixed(1)}%` : "–", "of reads"), rate("Told to retry", "bad", "failures"));
  drawTable("keys", ["Key", "Chain", "Requests/s"],
    (traffic.hot_keys ?? []).map(k => [el("code", {}, k.key), chainLink(k.chain), number(k.rate)]), "No key stands out.");
}

// Chains.

const conditions = {good: "whole", busy: "short, takes writes", warn: "short, reads only", bad: "stalled", unknown: "unknown"};

function toneOf(chain) {
  if (chain.health === "unheard") return "unknown";
  if (chain.writable && !chain.silent) return chain.health === "short" ? "busy" : "good";
  return ["short", "restoring"].includes(chain.health) ? "warn" : "bad";
}

// byTone gives each condition that some of the chains are in, gravest last.
const byTone = tallies => Object.keys(conditions).map(tone => [tone, tallies.filter(t => toneOf(t) === tone)]).filter(([, own]) => own.length);

function drawCells({cells = [], tallies, chains, nodes}) {
  $("cells-card").hidden = cells.length < 2;
  const up = new Set(nodes.filter(n => n.up).map(n => n.name));
  const slot = (chains.find(c => c.id === chosen()) ?? chains[0])?.slots[0];
  const current = cells.find(cell => cell.slots?.some(run => run.first <= slot && slot <= run.last));
  $("chains-title").textContent = current && chains.length < chainsIn(tallies) ? `Chains of cell ${current.id}` : "Chains";
  $("cells").replaceChildren(...cells.map(cell => {
    const tones = byTone(tallies.filter(t => t.cell === cell.id)), [worst, examples] = tones.at(-1) ?? ["unknown", []];
    const link = el("a", {class: worst, href: `#${examples[0]?.example ?? 0}`,
      title: `${tones.map(([tone, own]) => `${chainsIn(own)} ${conditions[tone]}`).join("; ")}\n${cell.nodes.join(" ")}`},
    span("dot", cell.id), span("faint", `${cell.nodes.filter(name => up.has(name)).length}/${cell.nodes.length}`));
    link.ariaCurrent = cell === current ? "true" : null;
    return link;
  }));
  $("cells-legend").replaceChildren(...byTone(tallies).map(([tone, own]) => span(`dot ${tone}`, `${number(chainsIn(own))} ${conditions[tone]}`)));
}

function drawChains({chains, settings, moves = []}) {
  const fences = $("chains");
  if (fences.children.length !== chains.length) fences.replaceChildren(...chains.map(() => el("a", {})));
  const counts = {};
  for (const [place, chain] of chains.entries()) {
    const fence = fences.children[place], tone = toneOf(chain);
    counts[tone] = (counts[tone] ?? 0) + 1;
    fence.setAttribute("href", `#${chain.id}`);
    fence.className = tone;
    fence.title = `Chain ${chain.id}, view ${chain.view}: ${chain.problem ?? chain.health}`;
    fence.ariaCurrent = chain.id === chosen() ? "true" : null;
    const pickets = [...chain.members.map(m => chain.silent?.includes(m) ? "silent" : ""), ...chain.learners.map(() => "learner")];
    while (pickets.length < settings.replicas) pickets.push("gap");
    if (fence.dataset.pickets !== pickets.join()) {
      fence.dataset.pickets = pickets.join();
      fence.replaceChildren(...pickets.map(kind => el("i", {class: kind})));
    }
  }
  $("legend").replaceChildren(...Object.entries(conditions).filter(([tone]) => counts[tone])
    .map(([tone, name]) => span(`dot ${tone}`, `${counts[tone]} ${name}`)));

  drawTable("copies", ["Chain", "From → to", "Progress", "MB"], chains.flatMap(chain => (chain.copies ?? []).map(c => [
    chainLink(chain.id), `${c.source} → ${c.node}`, el("progress", {value: c.done, max: Math.max(c.total, c.done, 1)}),
    `${(c.done / 1e6).toFixed(1)} of ${(c.total / 1e6).toFixed(1)}`,
  ])), "No snapshot is being copied.");

  $("moves-card").hidden = moves.length === 0;
  drawTable("moves", ["Slots", "From chain", "To chain", "Progress"], moves.map(m => [m.slots.join("–"), chainLink(m.from), m.to,
    m.ordered ? el("progress", {value: m.done, max: Math.max(m.total, m.done, 1)}) : span("faint", "waits for both to be whole")]), "");
}

const chosen = () => Number(location.hash.slice(1)) & 0xffff;

async function drawDetail({chains}) {
  const chain = chains.find(c => c.id === chosen());
  if (!chain) return;
  const history = await ask(`history/${chain.id}`) ?? [];
  $("chain-title").textContent = `Chain ${chain.id}`;
  $("chain-facts").textContent = `view ${chain.view} · slots ${chain.slots.join("–")} · ${chain.keys.toLocaleString("en")} keys · ` +
    `${(chain.bytes / 1e6).toFixed(1)} MB · ${chain.reads_per_second.toLocaleString("en")} reads and ${chain.writes_per_second.toLocaleString("en")} writes a second`;
  const members = chain.members.map(m => span(`chip dot ${chain.silent?.includes(m) ? "bad" : "good"}`, m));
  $("members").replaceChildren(...members.flatMap((m, i) => i ? [span("faint", "→"), m] : [m]),
    ...chain.learners.map(l => span("chip dot busy", `${l} learns`)));
  $("chain-state").replaceChildren(span(`dot ${toneOf(chain)}`, chain.writable ? "Takes writes" : chain.health === "unheard" ? "Unknown" : "Takes no writes"),
    span("faint", chain.problem ? `: ${chain.problem}` : ""));
  $("history").replaceChildren(...history.reverse().map(event => el("li", {},
    el("strong", {}, event.view), span("", event.members.join(" → ")),
    span("faint", new Date(event.at).toLocaleTimeString("en-GB")), span("faint", event.reason))));
}

function drawRegions({nodes, round_trips: trips = []}) {
  const regions = [...new Set(nodes.map(n => n.region).filter(Boolean))].sort();
  $("regions-card").hidden = regions.length === 0;
  drawTable("regions", ["Region", "Nodes up", "Heads", ...regions.map(to => `To ${to}`)], regions.map(region => {
    const own = nodes.filter(n => n.region === region);
    const tripTo = other => trips.find(t => t.from === region && t.to === other || t.from === other && t.to === region);
    return [region, `${own.filter(n => n.up).length} of ${own.length}`, own.reduce((sum, n) => sum + n.heads, 0),
      ...regions.map(tripTo).map(trip => trip ? `${Math.round(trip.takes / 1e6)} ms` : "–")];
  }), "");
}

function drawNodes({nodes}) {
  const state = n => n.lost ? ["unknown", "lost"] : n.draining ? ["busy", n.replicas ? "draining" : "drained"]
    : n.quarantine ? ["bad", "quarantined"] : n.up ? ["good", ""] : ["bad", "not reporting"];
  const disk = n => !n.disk ? "–" : el("span", {class: n.disk_nearly_full ? "dot bad" : "", title: `of ${(n.disk.size_bytes / 1e9).toFixed(1)} GB`},
    `${(n.disk.free_bytes / 1e9).toFixed(1)} GB`);
  drawTable("nodes", ["Node", "Replicas", "Heads", "Requests/s", "Cache used", "Disk free"], nodes.toSorted((a, b) => a.up - b.up).map(n => {
    const [tone, word] = state(n);
    return [el("span", {class: `dot ${tone}`, title: n.addr}, n.name, " ", span("faint", [n.region, word].filter(Boolean).join(", "))), n.replicas, n.heads, number(n.requests ?? 0),
      percent(n.memory?.bytes, n.memory?.capacity), disk(n)];
  }), "No node has reported.");
}

async function ask(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(3000)});
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

let nextPoll;

async function poll() {
  let pause = pollEvery;
  try {
    const status = {tallies: [], ...await ask(`status.json?around=${chosen()}`)};
    pause = Math.max(pause, pollPerChain * chainsIn(status.tallies));
    drawSummary(status);
    drawTraffic(status.traffic);
    drawCells(status);
    drawChains(status);
    drawRegions(status);
    drawNodes(status);
    await drawDetail(status);
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    drawVerdict("unknown", "This manager gives no status", [{what: `${error.message}.`, fix: "Every manager serves this page; try another."}]);
  }
  clearTimeout(nextPoll);
  nextPoll = setTimeout(poll, pause);
}

// lookUp shows the chain of the key in the address, so that a lookup can be sent to someone as a link.
async function lookUp() {
  const key = $("key").value = new URLSearchParams(location.search).get("key");
  if (!key) return;
  try {
    const {slot, chain} = await ask(`locate${location.search}`);
    $("found").replaceChildren(`slot ${slot}, chain `, chainLink(chain));
    location.replace(`#${chain}`);
  } catch (error) {
    $("found").textContent = error.message;
  }
}

addEventListener("hashchange", poll);
lookUp();
poll();
