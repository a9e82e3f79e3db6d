# MINOR-716: no alert fires when all controllers are down

**Found by** an independent model tester, with Prometheus 2.42.

**How it showed.** With three of three controllers killed, no alert fired.

**Cause.** Every rule compared a metric of the controllers, and those series end with the last scrape.

**Fix.** `NetquorumNoControllerAnswers` fires while no job has `netquorum_ready`, which also covers a wrong token. The rules know no job names, so with several clusters it fires for a job whose targets are all down, and that had the metric within a day.

**Other places.** `NetquorumControllersMissing` covers the loss of some controllers, as reported by the others.

**Test.** `AlertRulesTest`, with `promtool`.
