// Starts the page: each view follows the state in the URL.
import { showCluster } from "./cluster.js";
import { showControls } from "./controls.js";
import { element } from "./dom.js";
import { showMap } from "./map.js";
import { follow, state } from "./state.js";

follow(["view"], () => {
  element("map-view").hidden = state.view !== "map";
  element("controls").hidden = state.view !== "map";
  element("controls-open").hidden = state.view !== "map";
  element("cluster-view").hidden = state.view !== "cluster";
});
showControls();
showMap();
showCluster();
