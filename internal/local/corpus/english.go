package corpus

import "strings"

// english holds the commonest words, by rank.
var english = strings.Fields(`
the of at in near water along shore tide with survey north south on coast bay sand east west low high beach channel
from wave after site marsh sample erosion storm harbor sediment depth report inlet dune vessel observed station river
current surface bluff image reef mouth bank wind flood point island mud rock pier shoal creek debris shell level
transect buoy grass fresh heavy light morning evening season spring summer autumn winter outer inner upper lower small
large seaward landward visible damage oil sheen bloom algae kelp oyster crab fish bird nest seal gravel cliff jetty
seawall breakwater dredging salinity turbidity estuary lagoon mangrove seagrass eelgrass sargassum coral bleaching
runoff outfall plume spill diesel wreck mooring anchorage berth quay wharf slipway ferry trawler barge tanker skiff
kayak lighthouse beacon marker sounding bathymetry scour accretion overwash breach berm scarp slump landslide revetment
groyne bulkhead riprap culvert sluice levee causeway bridge boardwalk ramp headland spit sandbar mudflat saltmarsh
wetland delta cove fjord strait sound lee swell surge ebb slack neap chop surf foam spray fog squall gale hurricane
cyclone rainfall drought ice frost thaw silt clay cobble boulder pebble peat driftwood wrack litter plastic netting
rope trap pot line hook catch landing bycatch mussel clam scallop lobster shrimp urchin starfish jellyfish squid
herring salmon mullet flounder bass eel shark ray dolphin porpoise whale otter turtle ibis egret tern gull plover
sandpiper pelican cormorant osprey puffin gannet curlew colony roost hatchling juvenile adult stranding carcass
spawning migration feeding habitat nursery restoration planting fencing nourishment retreat undercut collapse crack
seepage drainage sewage nutrient nitrate oxygen hypoxia chlorophyll plankton bacteria acidity temperature brackish
saline murky clear calm rough steep shallow deep narrow broad exposed sheltered submerged buried eroded stable shifting
damaged repaired blocked flooded stranded adrift aground sunken abandoned invasive native sparse dense patchy healthy
stressed dying recovering rising falling seasonal annual weekly nightly routine urgent inspection patrol crew diver
pilot warden volunteer fisher skipper resident caption photo video sketch notice permit warning closure incident
rescue salvage cleanup boom skimmer sorbent tarball residue leak discharge ballast cargo container pipeline cable
turbine platform aquaculture hatchery cage raft pontoon dock shipyard fairway approach entrance bend reach pool gully
ridge terrace ledge cave arch stack toe crest face slope profile baseline benchmark datum gauge logger core grab
quadrat plot grid offshore inshore nearshore upstream downstream tidal intertidal subtidal foreshore backshore`)

// keywords are the words that archives use as tags, commonest first.
var keywords = func() (words []Word) {
	for _, word := range strings.Fields(`report survey image sample caption inspection photo incident storm habitat
		patrol notice restoration dredging spill video permit stranding bathymetry aquaculture`) {
		words = append(words, English(word))
	}
	return words
}()

// Instruments lists every instrument tag, commonest first.
var Instruments = strings.Fields(`camera gps drone lidar sonar ctd multibeam sidescan adcp radar tide-gauge wave-buoy
	secchi-disk hydrophone fluorometer thermistor rov glider satellite theodolite grab-sampler corer plankton-net
	anemometer turbidimeter magnetometer spectrometer trail-camera drifter echo-sounder oxygen-probe rain-gauge`)
