# With the Chromium recipe, a page could send multicast DNS

**Found by** an independent model's test of the recipes, which captured the client's packets.

**How it showed.** A page that added WebRTC candidates ending in `.local` caused five queries on the client's network in 20 s, at times that it chose. A local observer could link the two.

**Cause.** Chromium's marker for a failed lookup is `^NOTFOUND`. Our `~NOTFOUND` only renamed every host, which fails for ordinary DNS but is sent as multicast DNS.

**Fix.** The recipe has the right marker, and the script sees no packet. We tested only Chromium 156.

**Test.** `chromium_recipe_lets_no_page_send_multicast_dns` runs the manual's command, and fails with the old one. There is no cost.

**Cast discovery.** A later test found that a page's `PresentationRequest` sent three multicast DNS queries and four SSDP searches, which use neither the proxy nor the resolver rules.
The recipe now disables `MediaRouter`, so that profile cannot cast, and the script sees no packet. The test's page makes that request too, and fails with the previous recipe.
