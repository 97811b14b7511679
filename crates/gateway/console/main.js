import { showAddressed } from "./address.js";
import { showCaller } from "./caller.js";
import { startFaults } from "./faults.js";
import { startFeed } from "./feed.js";
import { startHealth } from "./health.js";
import { startHistory } from "./history.js";
import { startTrace } from "./trace.js";
import { startWaits } from "./waits.js";

showCaller();
startWaits();
const latestStatus = startHealth();
startFeed(latestStatus);
startHistory(latestStatus);
startFaults(latestStatus);
startTrace();
showAddressed();
