# A webhook with a wrong token or path looked healthy

- **Found by** a model's reading of the code (row 2.31).
- **How it showed.** `status` showed no failure for a URL that answers 401 or 404, until the first page failed.
- **Cause.** Any answer to the `HEAD` but 502 to 504 counted as alive.
- **Fix.** An Alertmanager is probed with a post of no alerts, which must succeed. For others a 401 is a failure.
- **Test.** `webhooks::a_webhook_with_a_wrong_token…`.
- **Then**, a plain receiver that answers 403 or 404. A healthy one that routes only posts answers the same, and a trial post could page somebody, so no harmless request tells them apart. Now `status` calls a webhook unproved until it has taken a post, and `alerts --test` posts a trial.
- **Cost.** An Alertmanager gets empty posts.
