// What the station page and the fleet page share.

import {createElement, getElement} from "./page.js";

const RELATIVE_TIME = new Intl.RelativeTimeFormat("en");
const TIME_UNITS = [["day", 86400], ["hour", 3600], ["minute", 60], ["second", 1]];

export function showSummary(tone, headline, details) {
  getElement("summary").className = `card ${tone}`;
  getElement("headline").textContent = headline;
  getElement("details").textContent = details;
}

export function createReasonItems(reasons) {
  return reasons.map(({message}) => createElement("li", {}, message));
}

export function describeRoleMargin(margin, role) {
  const count = Math.abs(margin);
  return `${count} more ${role}${count === 1 ? "" : "s"} ${margin < 0 ? "must return" : "may fail"}`;
}

export function describeMargin({devices, coordinators}) {
  return `${describeRoleMargin(devices, "board")}, and ${describeRoleMargin(coordinators, "coordinator")}.`;
}

// Returns an empty string for a node that is in contact now.
export function describeLastContact({last_contact_seconds: seconds}) {
  if (seconds === null) return "No contact yet";
  const unit = TIME_UNITS.find(([, length]) => seconds >= length);
  return unit ? `Last contact ${RELATIVE_TIME.format(-Math.floor(seconds / unit[1]), unit[0])}` : "";
}
