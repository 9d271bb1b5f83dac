// Reads many keys with valkey-glide, from the given zone: node zone.js HOST PORT ZONE COUNT
import { GlideClusterClient } from "@valkey/valkey-glide";

const [host, port, zone, count] = process.argv.slice(2);
const client = await GlideClusterClient.createClient({
  addresses: [{ host, port: Number(port) }],
  readFrom: "AZAffinityReplicasAndPrimary",
  clientAz: zone,
  requestTimeout: 10000,
  advancedConfiguration: { connectionTimeout: 10000 },
});
for (let i = 0; i < Number(count); i++) {
  await client.get(`key-${i}`);
}
client.close();
