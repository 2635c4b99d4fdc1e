# The map showed figures under the wrong label

**Found by** an independent trial of the page in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| a link's arc was blank, and went when another tag changed | the selectors knew only their own choices | each term of the link is a choice |
| a link's unknown tag could not be cleared | it had no selector | it gets one |
| a feature's `class=truck` was ranked unfiltered | the page dropped a `where` with no colon | the node judges it, and the name shows it |
| neither the ranking nor the legend named the filter | | both do, and the heat map's says "all tags" |
| no readings, beside one sensor | sensors are counted every 5 s | they have their time, and are counted again when they disagree |
| sensors vanished past their limit | | the panel says why |
| after Back, one dataset's figures stood under another's name | the selector awaited a new list of datasets | it follows the view at once |
| a change of tag cleared the red bar | the new question was registered only after its body was compressed | it is registered first |
| a node that was down had 0 tiles and 0 B free | the status has zeros for a node that the leader has not heard | the page says "unknown" |

**Tests.** The nine of `web/src/test/labels.js`, each of which failed on the old page.
