/* global getComputedStyle */
// Draws the seats as an oval of sections round a pitch.

const AISLE = 0.12; // the share of a section's angle that stays empty

/** @param {number} angle @param {number} depth from 0 at the front row to 1 at the back @returns {[number, number]} */
function pointAt(angle, depth) {
  const [x, y] = [Math.sin(angle), -Math.cos(angle)];
  const squareness = (Math.abs(x) ** 2.8 + Math.abs(y) ** 2.8) ** (-1 / 2.8);
  return [x * squareness * (590 + 340 * depth), y * squareness * (350 + 310 * depth)];
}

/** @param {CanvasRenderingContext2D} pen */
function drawPitch(pen) {
  for (let stripe = 0; stripe < 12; stripe++) {
    pen.fillStyle = stripe % 2 ? "#14453c" : "#123d36";
    pen.fillRect(-390 + 65 * stripe, -235, 65, 470);
  }
  pen.strokeStyle = "#ffffff40";
  pen.lineWidth = 3;
  pen.beginPath();
  pen.arc(0, 0, 112, 0, 2 * Math.PI);
  pen.rect(-390, -235, 780, 470);
  for (const side of [-1, 1]) {
    pen.rect(390 * side, -125, -115 * side, 250);
    pen.rect(390 * side, -55, -42 * side, 110);
    pen.moveTo(0, 112 * side);
    pen.lineTo(0, 235 * side);
  }
  pen.stroke();
}

/**
 * @param {HTMLCanvasElement} canvas @param {string[]} sections a letter for each seat
 * @param {number} rows @param {{section: number, seat: number}[]} marked
 */
export function drawStadium(canvas, sections, rows, marked) {
  const pen = canvas.getContext("2d"), style = getComputedStyle(canvas);
  const colour = (name) => style.getPropertyValue(`--${name}`);
  const colours = { ".": colour("free"), h: colour("held"), s: colour("sold") };
  const width = sections[0].length / rows, turn = 2 * Math.PI / sections.length;
  const place = (section, seat) => {
    const row = Math.floor(seat / width), walkway = row < rows / 2 ? 0 : 1;
    return pointAt(turn * (section + AISLE / 2 + (1 - AISLE) * (seat % width + 0.5) / width), (row + walkway) / rows);
  };
  pen.reset();
  pen.translate(canvas.width / 2, canvas.height / 2);
  drawPitch(pen);
  Object.assign(pen, { font: "22px system-ui, sans-serif", textAlign: "center", textBaseline: "middle" });
  sections.forEach((letters, section) => {
    for (let seat = 0; seat < letters.length; seat++) {
      const [x, y] = place(section, seat);
      pen.fillStyle = colours[letters[seat]];
      pen.fillRect(x - 3, y - 3, 6, 6);
    }
    pen.fillStyle = colour("dim");
    pen.fillText(String(section + 1), ...pointAt(turn * (section + 0.5), 1.11));
  });
  Object.assign(pen, { strokeStyle: colour("caught"), lineWidth: 5 });
  for (const { section, seat } of marked) {
    pen.beginPath();
    pen.arc(...place(section, seat), 14, 0, 2 * Math.PI);
    pen.stroke();
  }
}
