# R1303: a flood's sources and bytes included its victim's ordinary traffic

- **Found by** [the blind test](../hunt-blind.md) of `hunt`.
- **How it showed:** A flood by 300 hosts "came from 1,593 sources", and named taps that saw only the victim's visitors.
- **Cause:** A finding was described by all of its address's packets in its hours.
- **Fix:** The victim's services are set against the same hours of the latest earlier day. If a few of them have nine tenths of the rise, the flood is described by those alone, and `why` names them. A first version took only one port, which left out floods from two kinds of reflector, and pings.
- **Cost:** Two more reads of the victims' rows, in a hunt that finds a flood of a host with several services.
- **What is left:** A flood that is spread over many ports has the figures of all its hours' packets, and says so. Visitors of a flooded service count with it. No fix is possible for those: a visitor's row and a bot's can be equal in every column.
- **Test:** The first four of `tests/analysis/test_hunt_figures.py`.
