// A real OpenID Connect provider for the tests: npm's oidc-provider, with plain pages of our own.
//
// Arguments: the folder that it is installed in, and a JSON file of settings. Anyone may sign in as
// NAME, and is then NAME@example.com in the group NAME. POST /mint signs any claims.

import { createPrivateKey, generateKeyPairSync } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:https";
import { createRequire } from "node:module";
import { json, text } from "node:stream/consumers";

const require = createRequire(`${process.argv[2]}/`);
const { default: Provider } = await import(require.resolve("oidc-provider"));
const { SignJWT } = require("jose");
const { port, pem, keyFile, redirects, lifeS } = JSON.parse(readFileSync(process.argv[3]));

if (!existsSync(keyFile)) {
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  writeFileSync(keyFile, JSON.stringify({ ...privateKey.export({ format: "jwk" }), kid: keyFile }));
}
const key = JSON.parse(readFileSync(keyFile));

const provider = new Provider(`https://127.0.0.1:${port}`, {
  jwks: { keys: [key] },
  cookies: { keys: ["only for tests"] },
  clients: [{
    client_id: "hopcheck",
    token_endpoint_auth_method: "none",
    grant_types: ["authorization_code", "refresh_token", "urn:ietf:params:oauth:grant-type:device_code"],
    redirect_uris: redirects,
  }],
  claims: { email: ["email", "email_verified"], groups: ["groups"] },
  conformIdTokenClaims: false,
  ttl: { IdToken: lifeS },
  findAccount: (_, name) => ({
    accountId: name,
    // So many groups that the token takes more than one cookie.
    claims: () => ({
      sub: name,
      email: `${name}@example.com`,
      email_verified: true,
      groups: [name, ...Array.from({ length: 200 }, (_, number) => `mailing-list-${number}`)],
    }),
  }),
  renderError: (context, out) => { context.body = out; },
  features: {
    devInteractions: { enabled: false },
    deviceFlow: {
      enabled: true,
      userCodeInputSource: (context, form) => { context.body = form; },
      userCodeConfirmSource: (context, form) => {
        context.body = `${form}<button id="confirm" form="op.deviceConfirmForm">Confirm</button>`;
      },
      successSource: (context) => { context.body = '<p id="confirmed">Done</p>'; },
    },
  },
});

async function interact(request, response) {
  const { params } = await provider.interactionDetails(request, response);
  if (request.method === "GET") {
    response.setHeader("content-type", "text/html");
    return response.end('<form id="login" method="post"><input name="name"></form>');
  }
  const accountId = new URLSearchParams(await text(request)).get("name");
  const grant = new provider.Grant({ accountId, clientId: params.client_id });
  grant.addOIDCScope(params.scope);
  await provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
}

async function mint(request, response) {
  const token = new SignJWT(await json(request)).setProtectedHeader({ alg: "RS256", kid: key.kid });
  response.end(await token.sign(createPrivateKey({ key, format: "jwk" })));
}

const serve = provider.callback();
createServer({ key: readFileSync(pem), cert: readFileSync(pem) }, (request, response) => {
  const own = request.url.startsWith("/interaction/") ? interact : request.url === "/mint" ? mint : serve;
  own(request, response);
}).listen(port, "127.0.0.1", () => console.log("ready"));
