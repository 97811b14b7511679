// Shows where paths lie in the whole network: every switch is a dot in its tier's band.

import { count, html } from "./dom.js";
import { toneOf } from "./drawing.js";

const [HEIGHT, MARGIN] = [170, 10];
/** With more links than this, drawing them shows nothing. */
const MOST_LINKS = 400;

/** A tier that is wider than the picture is folded into several lines of dots. */
function locator({ tiers }, width) {
  const band = (HEIGHT - 2 * MARGIN) / tiers.length;
  return ({ tier, place }) => {
    const size = tiers[tier].length;
    const lines = Math.ceil(size / (width / 4));
    const x = MARGIN + ((Math.floor(place / lines) + 0.5) / Math.ceil(size / lines)) * width;
    const spread = ((place % lines) - (lines - 1) / 2) * Math.min(4, (0.8 * band) / lines);
    return [x, HEIGHT - MARGIN - (tier + 0.5) * band + spread];
  };
}

/** A canvas can't use a class of the style sheet. */
function colourOf(tone) {
  const sample = document.body.appendChild(html("i", { class: tone }));
  const { color } = getComputedStyle(sample);
  sample.remove();
  return color;
}

/** Returns a caption. */
export function drawOverview(canvas, paths, network) {
  const [width, style] = [canvas.clientWidth, getComputedStyle(canvas)];
  [canvas.width, canvas.height] = [width * devicePixelRatio, HEIGHT * devicePixelRatio];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  const at = locator(network, width - 2 * MARGIN);
  const dot = (it, radius) => {
    pen.beginPath();
    pen.arc(...at(it), radius, 0, 2 * Math.PI);
    pen.fill();
  };
  const line = (switches) => {
    pen.beginPath();
    switches.forEach((it) => pen.lineTo(...at(it)));
    pen.stroke();
  };

  pen.fillStyle = pen.strokeStyle = style.color;
  pen.globalAlpha = 0.35;
  const isSmall = network.links <= MOST_LINKS;
  for (const it of network.switches.values()) {
    dot(it, isSmall ? 4 : 1.2);
    if (isSmall) it.neighbours.forEach((other) => line([it, other]));
  }
  [pen.globalAlpha, pen.lineWidth] = [1, 2];
  for (const path of paths) {
    pen.fillStyle = pen.strokeStyle = colourOf(toneOf(path.end));
    const switches = path.hops.map((hop) => network.switches.get(hop.switch)).filter(Boolean);
    line(switches);
    switches.forEach((it) => dot(it, 4));
  }
  const from = network.isTiered ? "the nearest that has traffic of its own" : "the first";
  return `All ${count(network.switches.size)} switches, by their distance from ${from}.`;
}
