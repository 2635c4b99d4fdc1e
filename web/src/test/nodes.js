// Real Gridfold processes and a real browser, for the page's tests.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const LAUNCHER = fileURLToPath(new URL("../../../bin/gridfold", import.meta.url));

/** @type {import("node:child_process").ChildProcess[]} */
const started = [];
let nextPort = Number(process.env.FIRST_PORT ?? 20_000 + 20 * Math.floor(Math.random() * 500));

export const folder = mkdtempSync(join(tmpdir(), "gridfold-page-"));

/**
 * The first of some free ports in a row.
 * @param {number} count
 */
export async function freePorts(count) {
  for (let free = 0; free < count; nextPort++) {
    const probe = createServer().listen(nextPort, "127.0.0.1");
    free = await once(probe, "listening").then(
      () => free + 1,
      () => 0,
    );
    await new Promise((resolve) => probe.close(resolve));
  }
  return nextPort - count;
}

/** @param {string[]} args */
export async function run(...args) {
  await promisify(execFile)(LAUNCHER, args);
}

/** @param {string[]} args */
export function start(...args) {
  started.push(spawn(LAUNCHER, args, { stdio: ["ignore", "ignore", "inherit"] }));
}

/**
 * @param {string} what
 * @param {() => boolean | Promise<boolean>} condition
 */
export async function eventually(what, condition) {
  for (let tries = 0; !(await condition()); tries++) {
    if (tries > 600) throw new Error(`never happened: ${what}`);
    await setTimeout(200);
  }
}

export function openBrowser() {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  if (!executablePath) throw new Error("install chromium, or set CHROMIUM to its path");
  return chromium.launch({ executablePath, args: ["--disable-quic"] });
}

export async function stopAll() {
  const running = started.filter((child) => child.exitCode === null);
  await Promise.all(running.map((child) => child.kill() && once(child, "exit")));
  rmSync(folder, { recursive: true });
}
