import {createTurn, readAnswer} from "./answer.js";
import {sleep} from "./client.js";
import {createElement, getElement, signIn} from "./page.js";

const TURNS_ITEM = "codedlm.turns.v1";
const SCROLL_MARGIN_PX = 60;

const client = await signIn();
let turns = [];

function getOpenTurn() {
  return turns.find((turn) => !turn.outcome);
}

// Returns the class and the text of an answer's badge.
function describeTurn({outcome, notice, tokenCount}) {
  if (outcome === "stop") return ["finished", `${tokenCount} tokens. Content not checked.`];
  if (outcome === "length") return ["paused", `Cut off at ${tokenCount} tokens. Content not checked.`];
  if (outcome === "incomplete") return ["incomplete", `Incomplete: ${notice}`];
  return notice ? ["paused", notice] : ["pending", "Answering"];
}

function createTurnElement(turn) {
  return createElement(
    "article",
    {className: "turn"},
    createElement("div", {className: "question", dir: "auto"}, turn.question),
    createElement(
      "div",
      {className: "answer"},
      createElement("div", {className: "answer-text", dir: "auto"}, new Text()),
      createElement("div", {className: "badge"}),
    ),
  );
}

function updateTurnElement(element, turn) {
  const [tone, description] = describeTurn(turn);
  // Appending keeps the user's selection while the answer grows.
  const text = element.querySelector(".answer-text").firstChild;
  text.appendData(turn.answer.slice(text.length));
  element.querySelector(".answer").className = `answer card stack ${tone}`;
  element.querySelector(".badge").textContent = description;
  element.ariaBusy = !turn.outcome;
}

function renderTurns() {
  const pane = getElement("history");
  const isAtEnd = pane.scrollHeight - pane.scrollTop - pane.clientHeight < SCROLL_MARGIN_PX;
  const container = getElement("turns");
  turns.forEach((turn, index) => {
    const element = container.children[index] ?? container.appendChild(createTurnElement(turn));
    updateTurnElement(element, turn);
  });
  const openTurn = getOpenTurn();
  getElement("welcome").hidden = turns.length > 0;
  getElement("send").hidden = Boolean(openTurn);
  getElement("stop").hidden = !openTurn;
  getElement("stop").disabled = Boolean(openTurn?.isStopRequested);
  getElement("new-chat").disabled = Boolean(openTurn) || turns.length === 0;
  if (isAtEnd) pane.scrollTop = pane.scrollHeight;
}

function saveAndRenderTurns() {
  try {
    localStorage.setItem(TURNS_ITEM, JSON.stringify(turns));
  } catch (error) {
    console.warn("the conversation will not survive a reload:", error);
  }
  renderTurns();
}

// An incomplete turn is left out, so the model never continues from a broken answer.
function listMessages(openTurn) {
  const history = turns.filter(({outcome}) => outcome && outcome !== "incomplete");
  return [
    ...history.flatMap(({question, answer}) => [
      {role: "user", content: question},
      {role: "assistant", content: answer},
    ]),
    {role: "user", content: openTurn.question},
  ];
}

function readOpenTurn() {
  const turn = getOpenTurn();
  if (turn) readAnswer(client, turn, listMessages(turn), saveAndRenderTurns);
}

function showTurns(newTurns) {
  turns = newTurns;
  getElement("turns").replaceChildren();
  renderTurns();
  readOpenTurn();
}

function submitQuestion(event) {
  event.preventDefault();
  const input = getElement("question");
  if (getOpenTurn() || !input.value.trim()) return;
  turns.push(createTurn(input.value));
  input.value = "";
  saveAndRenderTurns();
  getElement("turns").lastChild.scrollIntoView();
  readOpenTurn();
}

async function discoverStation() {
  for (;;) {
    try {
      const {model, notice} = await client.fetchStatus();
      getElement("model").textContent = `Model: ${model.name}`;
      getElement("notice").textContent = notice;
      return;
    } catch (error) {
      getElement("model").textContent = `The station is unreachable (${error.message})`;
      await sleep(1000);
    }
  }
}

getElement("composer").onsubmit = submitQuestion;
getElement("question").onkeydown = (event) => {
  // A touch keyboard has no Shift+Enter, so there Enter starts a new line.
  const sends = event.key === "Enter" && !event.shiftKey && !event.isComposing;
  if (sends && matchMedia("(pointer: fine)").matches) submitQuestion(event);
};
getElement("stop").onclick = () => {
  getOpenTurn().isStopRequested = true;
  saveAndRenderTurns();
};
getElement("new-chat").onclick = () => {
  localStorage.removeItem(TURNS_ITEM);
  showTurns([]);
};
// Another tab has changed the conversation.
addEventListener("storage", ({key, newValue}) => {
  if (key === TURNS_ITEM && !getOpenTurn()) showTurns(JSON.parse(newValue) ?? []);
});

discoverStation();
showTurns(JSON.parse(localStorage.getItem(TURNS_ITEM)) ?? []);
