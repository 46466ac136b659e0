import {sleep} from "./client.js";
import {createReasonItems, describeLastContact, describeMargin, showSummary} from "./health.js";
import {createElement, getElement, signIn} from "./page.js";

const REFRESH_PERIOD_MS = 2000;
const HEALTH_ORDER = ["paused", "unreachable", "degraded", "ok"];

const client = await signIn();

function describeStation(station) {
  if (station.health === "unreachable") return [describeLastContact(station)];
  const {devices, margin, requests, model, versions} = station;
  return [
    `${devices.ready} of ${devices.total} boards ready. ${describeMargin(margin)}`,
    `${requests.running} running, ${requests.queued} queued`,
    `Model ${model}, version ${versions.join(" and ")}`,
  ];
}

function createStationCard(station) {
  const href = station.is_local ? "/station" : station.url && `${station.url}/station`;
  return createElement(
    "div",
    {className: `card ${station.health}`},
    createElement("h3", {}, href ? createElement("a", {href}, station.name) : station.name),
    createElement("div", {className: "badge"}, station.health),
    createElement("ul", {className: "reasons"}, ...createReasonItems(station.health_reasons)),
    ...describeStation(station).map((text) => createElement("p", {}, text)),
  );
}

function showFleet({stations}) {
  const groups = HEALTH_ORDER
    .map((health) => stations.filter((station) => station.health === health))
    .filter((group) => group.length > 0);
  showSummary(
    groups[0][0].health,
    `${stations.length} ${stations.length === 1 ? "station" : "stations"}`,
    groups.map((group) => `${group.length} ${group[0].health}`).join(", "),
  );
  // An unchanged card stays, so that a link keeps the focus.
  const container = getElement("stations");
  groups.flat().map(createStationCard).forEach((card, index) => {
    const shownCard = container.children[index];
    if (!shownCard) container.append(card);
    else if (!shownCard.isEqualNode(card)) shownCard.replaceWith(card);
  });
  while (container.children.length > stations.length) container.lastChild.remove();
}

let knowsCoordinators = false;
for (;;) {
  try {
    knowsCoordinators ||= Boolean(await client.fetchStatus());
    showFleet(await client.fetchJson("/v1/fleet"));
  } catch (error) {
    showSummary("error", "No coordinator answers", `The values below are old (${error.message}).`);
  }
  await sleep(REFRESH_PERIOD_MS);
}
