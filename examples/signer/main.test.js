import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const MAIN_PATH = fileURLToPath(new URL("main.js", import.meta.url));

test("--help prints the flags", () => {
  const { status, stdout } = spawnSync(process.execPath, [MAIN_PATH, "--help"], { encoding: "utf8", timeout: 10_000 });
  assert.equal(status, 0);
  assert.match(stdout, /--auth-token-file FILE/);
});

test("an unknown flag is named without a stack trace", () => {
  const { status, stderr } = spawnSync(process.execPath, [MAIN_PATH, "--token"], { encoding: "utf8", timeout: 10_000 });
  assert.equal(status, 2);
  assert.match(stderr, /^Unknown option '--token'.*Usage:/s);
  assert.doesNotMatch(stderr, /^\s+at /m);
});

for (const { flags, expectedTypes } of [
  { flags: [], expectedTypes: null },
  { flags: ["--types", "proposer,attester"], expectedTypes: "proposer,attester" },
]) {
  test(`the stream's filter is ${expectedTypes ?? "absent by default"}`, { timeout: 10_000 }, async (t) => {
    const directory = mkdtempSync(join(tmpdir(), "signer-"));
    const server = createServer().listen(0, "127.0.0.1");
    await once(server, "listening");
    const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
    const child = spawn(process.execPath, [MAIN_PATH, "--url", url, "--state-file", join(directory, "state.json"), ...flags]);
    t.after(() => {
      child.kill();
      server.close();
      rmSync(directory, { recursive: true });
    });
    const [request] = await once(server, "request");
    assert.equal(new URL(request.url, url).searchParams.get("types"), expectedTypes);
  });
}
